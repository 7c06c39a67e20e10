# Nodes that had missed a fill made the next recovery report a rollback

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two of five workers were off while a backup filled the cluster, and started during the next recovery. It waited for an administrator, with "nodes have seen a longer archive".

**Cause.** A node reports a sequence without its epoch, and these were sequences of the history whose loss had been accepted.

**Fix.** A recovery ignores the sequence of a node whose epoch precedes the last accepted loss, and one whose signed proof does. Two more testers then showed it with a gateway, and a reboot within a heartbeat interval of the fill. A gateway therefore forgets its sequence when it enters a new epoch of a cluster that has lost numbers.

**Limit.** A node of v0.4.0 that got the fill's epoch, and no sequence of it, still counts. That needs a second recovery within a heartbeat interval, or a worker of v0.4.0 that missed the fill and reconnects during the recovery. `recover` ends the wait.

**Tests.** `TestNodesThatMissedAnAcceptedLossReportNoRollback`, `TestSequenceOfALostHistoryIsNotReportedWithTheNextEpoch`.
