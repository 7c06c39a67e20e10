# Paused downloads blocked a revert that needed none

**Found by** an independent tester (a model) of placement.

**Symptom.** The mistaken rows stayed served.

**Cause.** The pause skipped every assignment.

**Fix.** During a pause, changes are assigned to workers that hold the same bytes.

**Cost.** None known.

**Tests.** `TestRevertFromRetainedCopiesProceedsWhileDownloadsArePaused`.
