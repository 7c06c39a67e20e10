# A rerun undid a correction after 4,096 changes and a restart

**Found by** an independent tester (a model) of publishing.

**Symptom.** A command failed in an outage, and its range was corrected. After 4,200 changes and a rolling restart, its rerun replaced the correction.

**Cause.** `RewindPosition` stopped after 4,096 changes, and returned a position that was too late.

**Fix.** It has no limit, and skips 1,024 changes with one lookup. If the times have been discarded, it returns the start of the history.

**Cost.** A marker that is older than the last 500,000 changes precedes every change.

**Test.** `TestRewindPositionPassesAnyNumberOfChanges`.
