# The unsigned bounds of polars hid rows

**Found by** an independent tester (a model) of the clients.

**Symptom.** `where` on a sorted `UInt64` column missed 10 of 50 values, with status 200.

**Cause.** polars computes the bounds of each page in the right order, and merges them in that of the physical type. For pages `[0, 9]` and `[10, 2^63]` it states `[0, 9]`, which nothing in the footer contradicts. It does the same to decimals in byte arrays.

**Fix.** For every writer, a row group's unsigned minimum counts only without the highest bit, and its maximum only with it: no such merge can have made those wrong. The bounds of pages still count. Key bounds count only if the chunk's range lies on one side of that bit (2^31 for `UInt32`, 0 for a decimal); otherwise the validation and the scan read the keys. The scan decides this at each query, so it covers published files. Scans never used the bounds of floats or of such decimals, and random strings and binaries of polars had right ones.

**Failed attempt.** A new file with such wrong key bounds was accepted, since scans serve it correctly. DuckDB and pyarrow read its bytes and lose rows, so it is refused again.

**Cost.** Without a page index or Bloom filter, a condition on a column of small `UInt32` or `UInt64` values reads that column in every row group whose minimum is not above the value. Key ranges cost what they did.

**Tests.** `TestUnsignedBoundsOfPolarsExcludeNoRow`, `TestUnsignedKeyBoundsCountOnlyWithinOneSign`, `TestKeysWithBothSignBitsAreValidatedByTheirValues`.
