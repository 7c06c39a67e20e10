# Briefly silent holders kept a worker from leaving

**Found by** an independent tester (a model) of the core.

**Symptom.** `worker leave` never ended if other holders of its chunks were silent once in each retention.

**Cause.** Each outage listed the leaving worker's retired copies again, which restarted their retention.

**Fix.** Such a copy is listed only if no holder is reachable, or if, at the end of its retention, silent holders and downloads would not meet the floor. It is still not dropped below the floor.

**Cost.** A last copy is duplicated by a download instead.

**Test.** `TestDrainEndsAlthoughOtherHoldersAreOftenSilent`.
