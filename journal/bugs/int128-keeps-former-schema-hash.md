# A chunk of v0.4.0 keeps the schema hash of plain bytes for Int128

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** After the upgrade, the correction of such a chunk failed with "cannot be compared" if its object was overwritten at its URL. An append with 16 plain bytes in that column needs no flag.

**Cause.** The first is a regression of reading Int128 as numbers, which changed the hash. The catalog does not record which release has computed a stored hash.

**Fix.** Partial. For a schema with such an integer, a chunk without its object is also compared by the hash of v0.4.0.

The append is open, also for INT64 beside a duration: equal hashes skip the comparison, in `Apply` too. The correction of an overwritten chunk with a duration is open, because the former hash would admit any change from INT64 or of the unit.

**Cost.** Overwriting an object with 16 plain bytes in a column by one with Int128 or UInt128 needs no flag, as in v0.4.0.

**Test.** `TestOverwrittenChunkOfAReleaseMatchesItsIntegersOf128Bits`. `TestPlainTypeDiffersFromTheArrowTypeOfAReleasedChunk` and `TestOverwrittenChunkOfAReleaseMatchesItsDurations` are expected to fail.
