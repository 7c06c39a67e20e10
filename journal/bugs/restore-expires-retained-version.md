# A restore ended the retention of replaced versions

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A listed URL gave `version_expired` after 21 s.

**Cause.** A backup had only live versions.

**Fix.** It has the replaced ones too. Their retention starts again, and those of which no worker has a copy expire when the restore ends.

**Cost.** A slightly larger backup.

**Tests.** `TestRestoreKeepsTheReplacedVersionsThatWorkersHold`.
