# A forced put of the current bytes lost to an earlier deletion

**Found by** an independent tester (a model) of the clients.

**Symptom.** A deletion, `--replace` or `--expect` failed in an outage. A forced put then named the current bytes, and the rerun removed them. Likewise, a forced deletion that found no chunk did not outdate an earlier put.

**Cause.** Neither forced command issues a version ID. Only additions without an expectation were compared with the forced put, and the empty deletion was recorded only with a beginning, which a forced request does not have.

**Fix.** Removals and expectations are compared too. Each forced, empty deletion is recorded as of its commit.

**Tests.** `TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierRemoval`, `TestForcedDeletionOfAnEmptyRangeOutdatesEveryEarlierPut`.
