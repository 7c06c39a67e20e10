# An archive that was copied during a fill was served without a warning

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The store was copied while `restore` waited. After a correction, the schedulers lost their disks, and the copy was put back. The recovery ended by itself, and served the replaced rows, although every node knew the correction.

**Cause.** While a recovery from an accepted loss was unfinished, all evidence was excused, because a lost history can have any sequence and a later epoch. The end of that epoch was stored with the highest possible sequence, so late evidence had no effect either.

**Fix.** `Catalog.IsLossAcceptedFor` excuses only numbers from before the loss. After a loss, the offset of a number within its epoch follows the wall clock, so a later epoch with a lower offset is from the lost history. Any other proof or archived sequence shows that the recovery had ended. An epoch's end has its real sequence. `recover` can accept this second loss, and a repeated recovery acknowledges nothing before running nodes have had the time to report.

**Cost.** If the lost history ran on a clock that was ahead of the fill's, and has a later epoch, the fill needs one `recover`.

**A clock that was set back.** The fault model allows clocks that are a day off. A recovery after such a step began its epoch below the fill's offset, and so passed for lost. `beginNextEpoch` now starts no lower than the offset of the last loss. Until the clock has caught up, two recoveries from one archive that choose the same epoch therefore have the same numbers, as in a cluster that never had a loss.

**Workers without proofs.** Their sequence named no history, and they store the fill's epoch while they still have the lost history's sequence. So an interrupted fill and its rollback gave equal reports. But every release only stores and returns those 64 bits. From command version 5 on, the highest 24 identify the last accepted loss, and are zero in a cluster without one. No sequence is announced before a recovery's end is archived, so the tag of an unfinished loss is a [claim of a rollback](late-nodes-of-a-rollback.md). Two losses share a tag with a probability of 6e-8, which costs one `recover`.

**A further loss on an earlier clock.** It cannot take the first one's offset, because only the clock orders two fills from one backup. A proof now lists the losses that its history continues, and is never excused by one of those. That adds up to eight bytes for each loss to a heartbeat.

**What no fix can do.** Both cases need a rollback of the archive and the loss of two scheduler disks, which the fault model excludes. But the manual says that nodes reveal a rollback, so they are known issues.

- Two fills, A and B, start from one backup. The archive is A's unfinished one, and the nodes have B's numbers, with an earlier clock. Either B came first, and A is an interrupted fill that must continue. Or B came second on a clock that was set back, and the archive was rolled back. Neither fill knew of the other, so the archive and the nodes are equal in both histories.
- Workers without proofs that have the tag of another loss. It may be an earlier loss's, which they keep through any number of interrupted recoveries, so their epoch does not order it. 24 bits cannot hold the clock or a list of losses. The same holds for a sequence from below command version 5, which has no tag.

**Tests.** `fill_rollback_test.go`, in which `TestSecondFillIsNoRollbackOfTheFirst` and `TestInterruptedFillIsNoRollbackForWorkersWithoutProofs` cover the legitimate cases. `TestRecoveryAfterAClockStepDoesNotPassForLost`. `TestReleasedWorkersRevealARollbackToTheTimeOfAFill` runs processes of v0.4.0. `TestRollbackToAFillIsRefusedAfterASecondFillOnAnEarlierClock`, `TestWorkersWithoutProofsRevealARollbackToAFillAfterAFurtherLoss` and `TestWorkersWithoutProofsRevealARollbackToAFillBelowCommandVersion5` are expected to fail.
