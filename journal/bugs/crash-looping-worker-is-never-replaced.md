# A crash-looping worker was never replaced

**Found by** a model's reading of the code, and confirmed on real processes.

**Symptom.** A worker that was down most of the time kept its replicas, so their chunks were usually below their floor.

**Cause.** Each completed start reset both the silence and the start timeout.

**Fix.** The planner sums downtime minus uptime. Above `repair_delay`, the worker's copies still serve, but are replaced, and it is the last choice for changes. That takes at least three outages, not counting mass failures. A first version counted the silence timeout as uptime, and missed a real worker that was down for 8 of every 11.5 s.

**Cost.** Such a worker's replicas are downloaded again. A new leader starts the sum from zero.

**Test.** `TestWorkerThatIsMostlyDownIsReplaced`.
