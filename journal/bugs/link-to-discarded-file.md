# A revert was linked to a discarded file

**Found by** a developer (a model), with seed 9129 of `TestRandomClusters`.

**Symptom.** After a restore, the scheduler assigned more bytes to a worker than its capacity.

**Cause.** The worker had two files with the same bytes, a discarded and a repeated one. It linked a revert to the older, while the scheduler shared the charge of the newer.

**Fix.** A worker links to its newest copy with those bytes.

**Cost.** None.

**Test.** `TestSeedsThatFoundFaults`.
