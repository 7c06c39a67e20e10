# Gateways accepted the number of a lost commit

**Found by** an independent tester (a model) of the consensus fixes, by reading.

**Symptom.** After two old disks, and without a gateway that revealed the loss, the change feed omitted the lost changes' ranges. `min_snapshot` did not notice that its correction was gone.

**Cause.** Only the schedulers knew which numbers they had skipped.

**Fix.** Snapshots list the skipped ranges, and gateways refuse such numbers. Restarting the history at each skip was rejected: every power loss would make the feed's clients read everything again.

**Cost.** A client that has seen a lost number gets one error, whose header has the new number. So does one that waits for the next snapshot across a power loss that lost nothing: its request equals that for a correction in the first lost commit.

**Earlier releases.** Their gateways ignore the ranges, and accept every lower `min_snapshot`. That is open. Closing their streams after a skip was tried and withdrawn: with the needless skip below, it cut them off in a rolling upgrade without any fault (`TestRollingUpgradeFromTheRelease`). Commit 9fc2979 has that rule, which can return once the needless skip is fixed.

**Open.** After a rolling upgrade from b376605 no disk has proof, so a scheduler that is elected before a barrier has acknowledged its reports skips needlessly (`TestRollingRestartWithoutMarksLosesNoCommit`). Counting a disk as complete if both peers were serving at its start was not tried.

**Tests.** `TestSkippedNumberIsRefusedAsSinceAndMinSnapshot`, `TestSnapshotsListSkippedNumbersUntilARestore`, `TestOutdatedGatewayRefusesASkippedNumber`.
