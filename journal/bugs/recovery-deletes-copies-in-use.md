# A recovery or a restore deleted copies under running queries

**Found by** an independent tester (a model) of the retention's fixes. No release had the bug.

**Symptom.** Two scans were aborted well within `max_query_duration`:

- A backup had a pending change, which then became visible. A plain scan of its chunk was running while that backup was restored.
- A scan with `snapshot=N` began 2 s before its last version expired. Two schedulers then rebooted while its gateway was paused.

**Cause.** To let [frequent recoveries delete late copies](recovery-ends-retention.md), the leader dropped a copy at once if the catalog had issued and removed its version, and no gateway reported a query of it. Neither condition shows that the copy is unused. An accepted loss cancels pending changes, which the lost history may have published. And a recovery forgets the reports of silent gateways.

**Fix.** That rule is removed. The copy of a version outside the catalog again stays for a retention after each recovery. Excluding the IDs from before an accepted loss would have left the second case. Waiting for `max_query_duration` would have left the first, in which the copies can be the last ones.

**Cost.** Recoveries that are more frequent than the retention keep those copies.

**Tests.** `TestRestoreRetainsTheCopiesOfAChangeThatWasPendingInTheBackup`, `TestRecoveryRetainsTheCopiesThatASilentGatewayReads`. `TestRepeatedRecoveriesPostponeNoDeletionOfALateCopy` is expected to fail.
