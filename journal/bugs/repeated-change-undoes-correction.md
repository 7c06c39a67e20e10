# A change that was repeated after a restore undid a later correction

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A publisher corrected a range as soon as the restore had ended. The operator then repeated a discarded, older correction of it, which replaced the newer one without a warning.

**Cause.** The restore discards the keys and tombstones by which a rerun is recognized, and publishers were admitted before the operator's step.

**Fix.** Publishers' changes are unavailable until `resume deletions` follows the end of the restore. `status`, the output of `restore` and the error say so. The alternative, to refuse each second change of a range until then, would also refuse the repetition of two discarded corrections.

An in-place restore also keeps the discarded history's tombstones and chunks, under derived keys. A repetition is dated by its first run, and refused if its range has a later change, new or repeated.

**Cost.** Publishers wait for the operator, who repeats the changes with an administrator's credentials. A put that began before the repeated change of its range is then refused as outdated, and needs `--force`.

**What remains.** After the loss of all disks, an administrator's job can still publish first. A new put and then a rerun are the same requests as a rerun and then a new put, with the contents exchanged, so no rule can order them. The nodes cannot help if the discarded change had not started. A repetition after `resume deletions` likewise has exactly the requests of two new corrections.

**Failed attempt.** Refusing each second change of a range until `resume deletions` passed the test, and left the later repetition open. It also refused step 4 of the released restore procedure for a range with two corrections, and stopped an existing fault script that corrects a range twice after a restore. It was withdrawn.

**Tests.** `TestPublisherWaitsUntilTheDiscardedChangesAreRepeated`, `TestRepetitionAfterAnInPlaceRestoreKeepsALaterChange`, `TestDiscardedChangesCanBeRepeatedOnlyInTheirOrder`. `TestRepeatedChangeKeepsAnAdministratorsLaterCorrection` is expected to fail.
