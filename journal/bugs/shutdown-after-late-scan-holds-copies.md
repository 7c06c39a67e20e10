# A gateway that stopped during a late scan released nothing

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** A gateway got SIGTERM during a scan whose snapshot had expired meanwhile. The replaced copies stayed for one more retention after its exit.

**Cause.** The gateway skipped its final report if its newest snapshot had no retained version, although its last report named the scan's snapshot.

**Fix.** It also sends the final report if the last one named an earlier snapshot.

**Test.** `TestStoppedGatewayReleasesTheExpiredSnapshotOfItsLastQuery`.
