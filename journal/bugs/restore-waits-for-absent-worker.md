# One absent worker prolonged a restore by two minutes

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** A starting gateway was unready for 121 s. It now takes 11 s.

**Cause.** The restore waited for each worker that was not dead.

**Fix.** It waits for no suspect worker, unless they are the majority, or a mass failure leaves a chunk below its floor.

**Cost.** An absent worker's chunks are repaired without waiting for `repair_delay`.

**Tests.** `TestAbsentWorkerDoesNotDelayARestore`.
