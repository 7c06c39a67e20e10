# A long restore failed reads of the newest snapshot

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** After `grace_window`, chunks that the backup lacked gave `stale_snapshot`.

**Cause.** Workers took the numbers of the unfinished restore as evidence of a newer snapshot.

**Fix.** Assignments say that a restore is in progress, and a worker dates no number until it has ended.

**Cost.** None. Such answers are still marked stale, since their history is being discarded.

**Tests.** `TestUnfinishedRestoreOutdatesNoSnapshot`.
