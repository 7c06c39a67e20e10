# Extra replicas filled the small workers beside a large one

**Found by** an independent tester (a model) of the planner.

**Symptom.** With eight workers of 100 kB and one of 1 MB, a correction had "no capacity" for as long as ten chunks stayed hot.

**Cause.** The limit of extra replicas summed the space of the fleet, although an operator takes only one copy of a floor.

**Fix.** If a change or a repair lacks workers with space, and would have them without extras, the extras are halved until it fits. The limit lasts one retention.

**Cost.** All hot chunks have fewer replicas for that time. If the disks are already full, the change still waits one retention for the drops.

**Tests.** `TestExtraReplicasYieldSmallWorkersBesideALargeOne`.
