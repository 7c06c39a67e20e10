# A stalled first run of an import or deletion undid a correction

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** An import waited for its manifest or a scheduler, its range was corrected, and it then replaced the correction.

**Cause.** Only a rerun stated its beginning, because the schedulers recorded that even for a refused request.

**Fix.** Every submission states it. After a refusal, `Apply` removes the record again, unless the record caused the refusal. A follower that holds a large submission catches up before it dates it. The time that the last attempt spends in transit is not counted.

**Cost.** Each chunk of an atomic import stores a tombstone of 40 bytes, as those of other imports do. Of two concurrent submissions for one range, the one that commits second may be refused.

**Tests.** `TestStalledFirstRunOfAnImportOrDeletionKeepsALaterCorrection`, `TestStalledDeletionIsAFirstRunOnlyIfALaterChangeRefusesIt`.
