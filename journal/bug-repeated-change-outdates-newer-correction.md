# The repetition of a discarded change outdated a newer correction

**Found by** independent testers (models) of publishing and of restores.

**Symptom.** A correction failed in the outage before a restore, or in the pause after it. The operator repeated the older, discarded change of its range. The rerun was then skipped with exit 0, or refused.

**Cause.** The repetition was dated by its commit, which followed the correction's marker.

**Fix.** Gateways report how long ago they got their last change. The state keeps the latest such time, or else that of the restore, and the position at which publishers were admitted. A command that began after that time is dated at that position. One that began earlier may be the older or the newer one, so an import refuses its unsubmitted chunks, and does not skip them. Letting every such command win was rejected: a marker from an earlier outage would undo a served correction.

**Cost.** In the ambiguous case the publisher has to decide, with `--force`. Every change before `resume deletions` counts as a repetition, and a discarded change that no reporting gateway got counts as older than such a command.

**Test.** `TestImportIsNeverSkippedForARepeatedChange`, `TestCorrectionThatFailedBeforeARestoreFollowsTheRepeatedChange`.

**Open.** After the loss of all disks, the state cannot tell an administrator's new correction during the pause from a repetition, so the rerun replaces both. `TestPausedCommandKeepsAnAdministratorsLaterCorrection` is expected to fail.
