# A chunk of v0.4.0 keeps the schema hash of plain bytes for Int128

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** After the upgrade, the correction of such a chunk failed with "cannot be compared" if its object was overwritten at its URL. An append with 16 plain bytes in that column needed no flag.

**Cause.** The first is a regression of reading Int128 as numbers, which changed the hash. The catalog does not record which release has computed a stored hash.

**Fix.** The leader reads a chunk without its object from a worker's copy. For a schema with such an integer, that chunk is also compared by the hash of v0.4.0.

An equal hash of a visible chunk no longer ends the comparison, which also concerns INT64 beside a duration. The leader reads that chunk's schema, and takes the stored hash only if neither the origin nor a worker delivers it within 6 s. `Apply` still accepts equal hashes, so the leader does this in its validation of the footers. The catalog does not store `allow_schema_change`, so the resolver drops such a hash from a request with that flag.

**Cost.** An append or correction reads the footer of each visible reference, unless that is cached. A chunk that is published with a needless `--allow-schema-change` has no stored hash. Overwriting an object with 16 plain bytes in a column by one with Int128 or UInt128 needs no flag, as in v0.4.0.

**Tests.** `TestOverwrittenChunkOfAReleaseMatchesItsIntegersOf128Bits`, `TestPlainTypeDiffersFromTheArrowTypeOfAReleasedChunk`, `TestPlainIntegerNeedsItsFlagBesideAReleasedDuration`, `TestOverwrittenChunkOfAReleaseMatchesItsDurations`.
