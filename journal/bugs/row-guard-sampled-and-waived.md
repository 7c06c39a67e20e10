# The shrink guard sampled rows, and waived what it could not read

**Found by** developers and independent testers (models) of the fixes in json-lines-compared-by-bytes.md, replaced-object-blocks-json-correction.md and one-failing-object-waives-row-counts.md.

**Symptom.** A correction lost most rows without `--allow-shrink` if they lay between two sampled ranges, if the replaced object was lost, overwritten or unavailable, or if 16 other objects of its host were. With `--allow-empty`, a sample of very long rows passed for an empty chunk. Overwritten Parquet was compared only by bytes, and its correction was refused if v0.4.0 had published it with a duration.

**Cause.** The guard estimated, and fell back to bytes so that the repair of an object needed no flag.

**Fix.** One rule replaces the samples, the waivers and the limit of requests for each host. The leader streams each JSON Lines or ZIP chunk once, verifies its SHA-256, and caches the count by that hash. If the origin fails for a compared chunk, or is overdue, it reads the workers' copies or parts with proofs. That also holds for footers and schemas. If neither delivers for 30 cycles, the change fails and names the flag. A count outlives its call by 10 s, so a dry run repeats its call until the count ends, and the submission reuses it. A count of over 16 MiB queues with the hashes, and not with the short checks.

**Rejected.** A count in the catalog: no published chunk has one, so the read is needed anyway. The publisher's own count for the new object: a stated value would waive the guard.

**Cost.** The leader reads the whole new object, also of a patch, and the old one unless it has that count: up to 1 GB for a correction of 500 MB. On loopback, in one run on a busy machine, that overlapped with the work of the worker. From the submission, a 500 MB rewrite was visible after 2.6 s, and a patch after 0.9 to 1.1 s, against 2.7 s and 1.1 s before. Its dry run took 0.7 s and 3 requests. Over a link of 100 MB/s, a patch would wait 5 to 10 s. A new leader counts again. A chunk without an object and without a reachable copy needs `--allow-shrink`, unless the same bytes replace it.

**Tests.** `TestShrinkGuardCountsTheRowsBetweenTwoSampledRanges`, `TestShrinkGuardCountsTheRowsOfAnUnavailableReplacedObject`, `TestUnavailableReplacedObjectsDoNotWaiveTheRowCountOfALaterOne`, `TestRowsOfALostOrOverwrittenObjectAreCountedInACopy`, `TestRowsOfALostObjectAreCountedInItsParts`, `TestCorrectionNamesItsFlagIfNoNodeHasTheReplacedRows`, `TestDryRunWaitsForACountThatOutlastsItsCall`, `TestAllowEmptyDoesNotWaiveTheRowsOfALargeCorrection`, `TestRowCountIsExactForAnyRowSizes`, `TestRowCounterSeparatesTheTablesAtAnyWriteSize`.
