# A worker with the epoch of an abandoned recovery stays refused (open)

**Found by** an independent tester (a model) of the fixes to recoveries, by reading.

**Symptom.** Two recoveries of a rolled-back archive reach a few workers. The current archive is put back, and the credentials lack `last-epoch`. The next recovery has a lower epoch than those workers, and refuses them. Their copies are replaced, and nothing is lost.

**Cause.** A recovery issues no proof before it ends, so those workers look like one that lies. Only over a third of the workers raise the epoch.

**Not fixed.** Believing each after a waiver lets one worker undo every waiver, which `TestEpochOfOneWorkerNeitherCostsChangesNorUndoesAWaiver` forbids. A fix needs a proof of an unfinished epoch that does not count as evidence of a rollback. It was not built.

**Test.** `TestWorkerWithTheEpochOfAnAbandonedRecoveryRejoins`, which is expected to fail.
