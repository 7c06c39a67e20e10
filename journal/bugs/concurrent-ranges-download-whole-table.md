# Concurrent small reads each downloaded a whole ZIP table

**Found by** an independent tester (a model) of the fix in ignored-checksums.md.

**Symptom.** 48 concurrent ranges of 1 KB of a table of 1 MB took 60 s from workers that upload 250 KB/s, and some were refused.

**Cause.** Each request checked the table's CRC until the first had finished. A mismatch was not remembered at all.

**Fix.** One request checks a table while the others wait, and the gateway remembers either verdict.

**Cost.** The first requests for a table still wait for one read of up to 1 MiB.

**Tests.** `TestConcurrentRangesShareOneCheckOfAZipTable`.
