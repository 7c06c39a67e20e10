# A repeated `restore --as-copy` took another cluster ID

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The repetition of an interrupted command was refused. With the advised `--force` it exited 0, and the cluster refused all its workers.

**Cause.** Each call drew a new ID, and nothing recorded the source.

**Fix.** A copy's ID ends with a hash of its other bytes, the source's ID and the backup's number, so no format changes. A repetition recognizes it, and is an ordinary restore. Another backup still needs `--force`, whose advice now names the effect on the nodes.

**Tests.** `TestRepeatedRestoreAsCopyKeepsTheClusterID`.
