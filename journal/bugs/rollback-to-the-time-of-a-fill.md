# An archive that was copied during a fill was served without a warning

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The store was copied while `restore` waited. After a correction, the schedulers lost their disks, and the copy was put back. The recovery ended by itself, and served the replaced rows, although every node knew the correction.

**Cause.** While a recovery from an accepted loss was unfinished, all evidence was excused, because a lost history can have any sequence and a later epoch. The end of that epoch was stored with the highest possible sequence, so late evidence had no effect either.

**Fix.** `Catalog.IsLossAcceptedFor` excuses only numbers from before the loss. After a loss, the offset of a number within its epoch follows the wall clock, so a later epoch with a lower offset is from the lost history. Any other proof or archived sequence shows that the recovery had ended. An epoch's end has its real sequence. `recover` can accept this second loss, and a repeated recovery acknowledges nothing before running nodes have had the time to report.

**Cost.** If the lost history ran on a clock that was ahead of the fill's, and has a later epoch, the fill needs one `recover`.

**What remains.** Workers up to v0.4.0 have no proof, and their sequence names no epoch, so they are no witnesses here. If the clock was set back to before the fill, a later epoch still passes for lost.

**Tests.** `TestRollbackToTheTimeOfAFillIsRefusedUntilItsLossIsAccepted`, `TestLateWitnessRevealsARollbackToTheTimeOfAFill`; `TestSecondFillIsNoRollbackOfTheFirst` covers the legitimate case.
