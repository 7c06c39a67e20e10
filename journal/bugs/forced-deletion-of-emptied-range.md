# A failed put's rerun refilled a range after a forced deletion

**Found by** an independent tester (a model) of the clients.

**Symptom.** A range was deleted, a put failed there, and the deletion was repeated with `--force`. The put's rerun was accepted.

**Cause.** The forced deletion removed nothing, and so counted as a rerun of the first.

**Fix.** A forced deletion always records its range. The retry of a job that deletes with `--force` and then adds sends the same requests, so an import refuses such a chunk instead of skipping it.

**Cost.** That retry needs `--force` for its addition too. Two tests had required its acceptance, and now repeat the deletion without force.

**Tests.** `TestForcedDeletionOfAnEmptiedRangeStopsTheRerunOfAFailedPut`.
