# The repetition of a discarded change outdated a newer correction

**Found by** independent testers (models) of publishing and of restores.

**Symptom.** A correction failed in the outage before a restore, or in the pause after it. The operator repeated the older, discarded change of its range. The rerun was then skipped with exit 0, or refused.

**Cause.** The repetition was dated by its commit, which followed the correction's marker.

**Fix.** An in-place restore keeps the time of the last discarded change. A command that began after it replaces the recognized repetitions. In every other case it may be the older or the newer one, so an import refuses its unsubmitted chunks, and does not skip them. A first fix, which also covered empty disks, [lost corrections](paused-command-replaces-correction.md).

**Cost.** In the ambiguous case the publisher has to decide, with `--force`.

**Test.** `TestImportIsNeverSkippedForARepeatedChange`, `TestCorrectionThatFailedBeforeARestoreFollowsTheRepeatedChange`.
