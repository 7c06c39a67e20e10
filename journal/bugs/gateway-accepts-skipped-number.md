# Gateways accepted the number of a lost commit

**Found by** an independent tester (a model) of the consensus fixes, by reading.

**Symptom.** After two old disks, and without a gateway that revealed the loss, the change feed omitted the lost changes' ranges. `min_snapshot` did not notice that its correction was gone.

**Cause.** Only the schedulers knew which numbers they had skipped.

**Fix.** Snapshots list the skipped ranges, and gateways refuse such numbers. Restarting the history at each skip was rejected: every power loss would make the feed's clients read everything again.

**Cost.** A client that has seen a lost number gets one error, whose header has the new number. So does one that waits for the next snapshot across a power loss that lost nothing: its request equals that for a correction in the first lost commit.

**Earlier releases.** Their gateways ignore the ranges, and accept every lower `min_snapshot`. After a skip the schedulers close their streams, with an error that asks for the upgrade. One with a lost number keeps its stream, as a witness. The cost is that they stay stale after a power loss until they are upgraded.

**Needless skips.** That rule was withdrawn once, because it cut gateways off in a rolling upgrade from b376605, after which no disk has proof. Now a disk also counts as complete if both peers were serving at its start, neither recovered together with it, and its log has since come to include their logs.

**Tests.** `TestSkippedNumberIsRefusedAsSinceAndMinSnapshot`, `TestSnapshotsListSkippedNumbersUntilARestore`, `TestOutdatedGatewayRefusesASkippedNumber`, `TestSkipClosesOnlyTheStreamsOfOutdatedGateways`, `TestRollingRestartWithoutMarksLosesNoCommit`, `TestRollingRebootOfEachLeaderLosesNoCommit`, `TestPeerThatRecoveredAtTheSameTimeProvesNoCommit`, `TestServingPeersProveNoCommitThatTheLogLacks`.
