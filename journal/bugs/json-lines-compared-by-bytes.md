# Few long rows replaced many short ones without a flag

**Found by** a developer (a model), who compared the shrink guard with its rule.

**Symptom.** 2 JSON Lines rows replaced 10 without `--allow-shrink`, because they had more bytes.

**Cause.** The catalog has no row count, and JSON Lines has no footer.

**Fix.** Before the decision, and for a dry run, the leader counts the rows of both objects, and of a ZIP chunk's JSON Lines tables. Above 4 MiB it takes 64 ranges of 64 KiB, and bounds the count by four standard errors. Unless the lower bound of the new rows is half the upper bound of the old ones, it reads both objects whole. So every refusal rests on exact counts. Like a hash, an overdue count also starts on the other schedulers, so that the leader's slow link holds no correction.

**Rejected.** Reading both objects always: a patch of a 500 MB chunk would cost the leader 1 GB. A stored count: no published chunk has one.

**Limits.** A sample misses rows that lie between two ranges, in under 1.6% of the bytes, and much denser than elsewhere. The comparison of bytes stays, and is the only one for a replaced object that is lost, overwritten or unavailable, so that its correction needs no flag.

**Cost.** 8 MiB in 128 requests for a correction, beside the downloads, and 4 MiB more before the upload of a put. If the lengths of the rows vary widely, the leader reads both objects. On loopback, in one run on a busy machine, the dry run of a 500 MB rewrite took 0.2 s with the samples, and 1.0 s and 368 requests with both objects. A correction waits while no scheduler reaches its new object.

**Tests.** `TestShrinkGuardComparesTheRowsOfJSONLines`, `TestImportComparesTheRowsOfSmallAndLargeJSONLines`, `TestPutComparesTheRowsOfJSONLinesAndOfJSONTables`, `TestEachLeaderComparesJSONRowsBeforeTheDecision`, `TestPeerCountsRowsThatReachTheLeaderSlowly`.

**Superseded.** row-guard-sampled-and-waived.md replaces the samples and the fallback with exact counts.
