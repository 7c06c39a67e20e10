# Nodes that had missed a fill made the next recovery report a rollback

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two of five workers were off while a backup filled the cluster, and started during the next recovery. It waited for an administrator, with "nodes have seen a longer archive".

**Cause.** A node reports a sequence without its epoch, and these were sequences of the history whose loss had been accepted.

**Fix.** A recovery ignores the sequence of a node whose epoch precedes the last accepted loss, and one whose signed proof does. Two more testers then showed it with a gateway, and a reboot within a heartbeat interval of the fill. A gateway therefore forgets its sequence when it enters a new epoch of a cluster that has lost numbers.

**Nodes of v0.4.0.** An independent tester (a model) of the rollback's detection showed it with nodes that had the fill's epoch, and no sequence of it: workers that stopped during the fill, and a gateway at a reboot just after its first snapshot. Gateways now get [the tag of the last loss](rollback-to-the-time-of-a-fill.md) too. A sequence with the tag of an earlier loss of the catalog, or with none after a loss at command version 5, is never ahead. Its worker still counts as a witness, so that one liar gains no weight.

**Cost.** Such a sequence no longer reveals a real rollback by being higher by chance. That concerns a lost history that was filled from a backup below command version 5, and stayed there.

**Still open.** Such a node still counts if its tag is of a loss that the catalog lacks, as after two fills from one backup, or if the fill was below command version 5. `recover` ends the wait. Ignoring every unknown tag was rejected: it can be that of a later loss, and its sequence is then the only evidence of [a rollback](rollback-to-before-a-fill.md).

**Tests.** `TestNodesThatMissedAnAcceptedLossReportNoRollback`, `TestSequenceOfALostHistoryIsNotReportedWithTheNextEpoch`, `TestSequenceFromBeforeAFillStopsNoRecovery`, and for the opposite fault `TestSequenceFromAfterAFillRevealsARollback`. `TestSequenceWithoutAKnownTagStopsNoRecovery` is expected to fail.
