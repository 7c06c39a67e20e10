# An earlier command won over a later one after an outage

**Found by** an independent tester (a model) of the clients.

**Symptom.** The earlier of two reruns won if it had `--expect`, or if the later one forced the current bytes.

**Cause.** Every request with an expectation was dated by its commit, and a forced request without an effect left no record.

**Fix.** An expectation moves a beginning only if it names a version from after it. A forced request stores its position for each current version that it names, at one tombstone each.

**Tests.** `TestLaterCommandReplacesAnEarlierAdditionWithAnExpectation`, `TestLaterCommandFollowsAnEarlierDeletionWithAnExpectation`, `TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierPut`.
