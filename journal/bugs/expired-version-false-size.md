# One worker's false size was charged to honest workers

**Found by** an independent tester (a model) of the core.

**Symptom.** A worker with a copy of 24 bytes was charged 100 GB, so a correction and a repair waited.

**Cause.** The first report of an expired version set its size for every holder.

**Fix.** From command version 3, each record of a version outside the catalog has the size that its own worker reported.

**Cost.** 8 bytes of memory for each replica.

**Tests.** `TestEachWorkerIsChargedItsOwnSizeOfAnExpiredVersion`.
