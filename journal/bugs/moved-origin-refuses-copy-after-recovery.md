# After a recovery, a moved origin's copy of the archive was called truncated

**Found by** `TestRecoveryDuringAMoveOfTheOriginUsesTheFormerArchive`, once, on a busy machine.

**Symptom.** The schedulers sealed the archive at OLD, and then acknowledged nothing: "it ends at sequence 10 of epoch 0, and had sequence 9 of epoch 1".

**Cause.** The disk had not yet recorded that sequence 10 was archived, and the copy at NEW had it. A copy with unconfirmed records was compared as the current archive is, which must have the current epoch.

**Fix.** A copy of an earlier epoch is adopted if those records equal the catalog's.

**Test.** `TestCopyFromBeforeARecoveryIsAdoptedIfItsRecordsAreEqual`.
