# A former origin that hangs delayed a recovery

**Found by** an independent tester (a model) of the fixes to recoveries.

**Symptom.** Schedulers with `OLD=NEW` rebooted before a leader had moved the archive, and OLD hung or dropped packets. The recovery took about 70 s instead of 12 s. Queries failed meanwhile if `grace_window` was shorter.

**Cause.** Every search for the archive read OLD's head with a timeout of 10 s, and remembered no failure.

**Fix.** Every search still reads OLD, also before the seal. Within 20 s of a slow failure it waits for only 0.5 s, and the read continues. Any answer restores the full wait. So an OLD that returns slowly is missed only if it returns during the last search, which no timeout avoids.

**Cost.** The first search still takes 10 s: the recovery took 23 s.

**Tests.** `TestHangingFormerOriginDelaysOnlyTheFirstSearchForTheArchive`, `TestAnswerOfAFormerLocationRestoresTheFullWait`.
