# Parts and workers of v0.3.0 published chunks that nobody had checked

**Found by** independent testers (models) of publishing, placement, upgrades and the known issues.

**Symptom.** A Parquet chunk in parts was published with keys outside its range, as was a ZIP chunk on workers of v0.3.0. The parts of one file were served under the SHA-256 of another.

**Cause.** Only holders validated, and these holders see opaque bytes. Nobody hashed the whole object before the join.

**Fix.** The planner decides no change before the leader has validated the footers of each Parquet or ZIP chunk. With parts or such workers it also reads the JSON Lines tables. A chunk in parts needs the origin's attestation or a scheduler's SHA-256. The schedulers' shared hash does not suffice, because it gives the root, which only a whole copy ties to the SHA-256. The results are in the leader's memory, so `Apply` is unchanged.

**Regression.** Another tester imported files of 1,000 row groups without statistics, which delayed a put in another dataset by over 20 s. Each row group took one request, under a lock of the whole process. Sequential small reads now share requests of 1 MiB, only a key column above 1 MiB is read under that lock, and a slow check yields its slot.

**Cost.** About three ranged requests for each Parquet chunk or table, beside the downloads, and again after a failover. The table has a rewrite of 500 MB in parts, in six minutes of `scenarios/fathom.yaml` without its events (seed 1, 35 rewrites). The simulator does not model the footers, and real processes were not timed.

| `origin_checksums` | v0.4.0, median and worst | now |
| --- | --- | --- |
| true | 1.7 s, 2.0 s | 1.7 s, 2.0 s |
| false | 1.7 s, 2.0 s | 8.3 s, 14.1 s |

**Forged checksum.** Only the publisher's record connects an origin's CRC-64/NVME with the SHA-256, so a forged record still published another file's parts. For parts, only the origin's SHA-256 now counts. A multipart upload to Amazon S3 therefore has the times of the second row.

**Tests.** `TestKeysOfSmallRowGroupsShareRequests`, `TestReadOfAKeyColumnBlocksNoOtherValidation`, `TestEveryPathRefusesEveryInvalidFile`, `TestPartsOfAnotherFileAreRefused`, `TestForgedOriginChecksumPublishesNoPartsOfAnotherFile`, `TestEachLeaderValidatesFootersBeforeTheDecision`, `TestDetectedFormatIsValidatedBeforeTheDecision`.
