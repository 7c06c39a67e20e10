# A rerun after a restore replaced an administrator's correction

**Found by** a developer (a model), while checking an earlier fix.

**Symptom.** A command failed around a restore, and an administrator corrected its range before `resume deletions`. The rerun replaced the correction.

**Cause.** Every change before `resume deletions` counted as the repetition of an older one, and the gateways' reports dated the discarded history.

**Fix.** A change counts as a repetition only if the replaced state had it, and that state's last change dates the discarded history.

**Cost.** On empty disks, a rerun that follows a true repetition is [refused](retry-in-outage-blocks-repetition.md) too.

**Tests.** `TestPausedCommandKeepsAnAdministratorsLaterCorrection`.
