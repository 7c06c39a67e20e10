# Equal bytes were charged in two ways, and neither covered the files

**Found by** an independent tester (a model) of placement, and one of the known issues.

**Symptom.** A move to new URLs downloaded half of all replicas, and with `--atomic` it waited for capacity. Two datasets with equal bytes moved without end. 2,000 equal chunks filled five times a capacity.

**Cause.** Admission charged equal bytes once, without each version's metadata file. The balancer charged each version in full, so workers with free space seemed above their capacity, and shed to each other.

**Fix.** The planner uses one charge for free space, fill and admission: the shared file once, and the metadata for each version (`placement/duplicates.go`). It is derived beside `Usage`, which `Apply` and the digest still use. Moves end, because a destination never ends as full as its source was.

**Cost.** A pair of equal copies needs two moves to relieve its worker.

**Reports.** At first, `status`, `node list`, the metrics and `plan` omitted the further metadata from the used bytes, and showed 12,288 for 970,752. They now use the planner's charge. An independent tester (a model) then saw the same in `worker status` and the worker's own metric (`TestUsedBytesIncludeTheMetadataOfEqualCopies`).

**Tests.** `TestMoveToNewURLsMovesNoReplica`, `TestMovesOfEqualContentsEnd`, `TestMetadataOfEqualChunksFitsTheCapacity`, `TestRandomClustersWithEqualContents`, `TestUsedBytesIncludeTheMetadataOfEqualChunks`.
