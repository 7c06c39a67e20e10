# An archive that was copied during a fill was served without a warning

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The store was copied while `restore` waited. After a correction, the schedulers lost their disks, and the copy was put back. The recovery ended by itself, and served the replaced rows, although every node knew the correction.

**Cause.** While a recovery from an accepted loss was unfinished, all evidence was excused, because a lost history can have any sequence and a later epoch. The end of that epoch was stored with the highest possible sequence, so late evidence had no effect either.

**Fix.** `Catalog.IsLossAcceptedFor` excuses only numbers from before the loss. After a loss, the offset of a number within its epoch follows the wall clock, so a later epoch with a lower offset is from the lost history. Any other proof or archived sequence shows that the recovery had ended. An epoch's end has its real sequence. `recover` can accept this second loss, and a repeated recovery acknowledges nothing before running nodes have had the time to report.

**Cost.** If the lost history ran on a clock that was ahead of the fill's, and has a later epoch, the fill needs one `recover`.

**A clock that was set back.** The fault model allows clocks that are a day off. A recovery after such a step began its epoch below the fill's offset, and so passed for lost. `beginNextEpoch` now starts no lower than the offset of the last loss. Until the clock has caught up, two recoveries from one archive that choose the same epoch therefore have the same numbers, as in a cluster that never had a loss.

**What remains.** Both cases need a rollback of the archive and the loss of two scheduler disks, which the fault model excludes. But the manual says that nodes reveal a rollback, so they are known issues.

- Workers up to v0.4.0 have no proof, and their sequence names no epoch, so they are no witnesses here. Believing them would report a rollback whenever a fill is interrupted, since the lost history has higher sequences too.
- A second accepted loss on a clock that was set back to before the first still passes for lost. It cannot take the first one's offset, because only the clock orders two fills from one backup.

**Tests.** `TestRollbackToTheTimeOfAFillIsRefusedUntilItsLossIsAccepted`, `TestLateWitnessRevealsARollbackToTheTimeOfAFill`; `TestSecondFillIsNoRollbackOfTheFirst` covers the legitimate case. `TestRecoveryAfterAClockStepDoesNotPassForLost`. `TestWorkersWithoutProofsRevealARollbackToTheTimeOfAFill` and `TestRollbackToAFillIsRefusedAfterALossOnAnEarlierClock` are expected to fail.
