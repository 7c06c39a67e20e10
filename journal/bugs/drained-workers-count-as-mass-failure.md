# Stopping drained workers counted as a mass failure

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** After over a third of the fleet was drained and stopped, a worker that really failed waited up to ten repair delays for its replacement.

**Cause.** The guard counted every suspect worker.

**Fix.** It omits a draining worker without replicas. That has no cost.

**Test.** `TestStoppingDrainedWorkersIsNoMassFailure`.
