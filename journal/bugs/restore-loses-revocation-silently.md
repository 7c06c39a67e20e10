# A restore admitted a revoked publisher without a warning

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Its deletion succeeded, after the workers had lost their disks too, or had been upgraded during the restore.

**Cause.** A lack of witnesses counted only if a node was outdated. And 673dc45 overwrites a worker's stored list with the backup's, which the upgraded worker took as evidence against the name.

**Fix.** The vote is inconclusive whenever witnesses are lacking, or a gateway or two operators are outvoted. `status` then asks for the revocations, and publishers are refused. A worker stores whether its list is complete; without that, it votes only if it knows a name that the backup lacks.

**Cost.** A restore without a fleet now needs `resume deletions` from the administrator of `init` before others may act.

**Tests.** `TestRestoreReportsRevocationsThatItCannotDecide`, `TestWorkerWithAnUnprovenListVotesAgainstNoRevocation`, `TestRestartedWorkersStillWitnessThatNobodyWasRevoked`.
