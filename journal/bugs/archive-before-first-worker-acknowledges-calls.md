# An archive from before the first worker acknowledged calls

**Found by** a developer (a model) who read the code.

**Symptom.** A recovery from such an archive had no roster to wait for. If no node reported within three heartbeats, it acknowledged calls, which putting the longer archive back discarded.

**Cause.** It looked like a cluster that never had a worker.

**Fix.** If `cluster-id` shows that this cluster had a submission, and the catalog has no version, calls wait for a worker or for `recover`. Without that file and without a node, nothing tells the two apart.

**Test.** `TestArchiveFromBeforeTheFirstWorkerOfAUsedClusterAcknowledgesNothing`.

**Open.** `TestArchiveFromBeforeTheFirstWorkerAcknowledgesNothingWithoutAClusterIDFile` is expected to fail. A fix would make every recovery of a cluster that has never had a worker wait for `recover`.
