# One worker's false whole copy retired a chunk's parts in a recovery

**Found by** an independent tester (a model) of durability.

**Symptom.** The fleet restarted while a chunk was in parts, and the holders of one part were 15 s late. One worker claimed a whole copy. The first snapshot listed only that worker, and the honest ones deleted every part after the retention.

**Cause.** The end of a recovery repeats a join that the archive may have lost, if some part has fewer holders than the whole version. One claim against no holder sufficed, and also ended the wait for a holder.

**Fix.** That rule is in `Apply`, so the leader prepares its input. Whole copies end the wait only at their floor. If a part has no copy and only one operator claims the whole version, the last cycle retires those claims first, including the ones that it has just recorded. The planner then reuses them for an ordinary join, which needs the floor.

Requiring the floor for the repeated join would fail reads whenever one holder of a lost join is absent. Two colluding operators, which also decide an engine query, can still force it if all holders of a part stay away for the whole wait.

Until that join, gateways [read the lost parts from those copies](recovered-catalog-names-deleted-parts.md).

**Tests.** `TestOneOperatorsWholeCopyRetiresNoParts`, `TestWholeCopyInTheLastCycleOfARecoveryRetiresNoParts`, `TestWholeCopiesOfTwoOperatorsReplaceDeletedParts`.

**Open.** An independent tester (a model) of these fixes showed that a gateway of v0.4.0 fails every read of such a chunk until the floor is rebuilt, where that release repeated the join. It reads only listed replicas, and listing the one copy would let a false claim retire the parts again, which loses data. Listing it beside the parts would not help: that release reads a whole copy only if the snapshot has no parts of it. Hiding the parts would let one false claim make an intact chunk unreadable. `TestSnapshotListsTheOnlyWholeCopyAfterALostJoin` is expected to fail.

**Since v0.6.0.** Schedulers now refuse gateways of v0.4.0, so the expected failure is deleted. See [the upgrade rule](../upgrade-rule.md).
