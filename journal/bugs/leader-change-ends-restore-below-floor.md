# A leader change ended a restore below the floor

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A downloaded chunk was published with two of three replicas.

**Cause.** The new leader did not know which chunks were awaited, and omitted those with half of their floor.

**Fix.** A leader that inherits a wait awaits every chunk that is below its floor at that time.

**Cost.** After a leader change, the restore also waits for the repair of absent holders' copies.

**Test.** `TestNewLeaderAwaitsTheFloorOfARestoredChunk`.
