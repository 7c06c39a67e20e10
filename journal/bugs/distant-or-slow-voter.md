# A distant or slow follower prevented every election

**Found by** an independent tester (a model) of the core.

**Symptom.** After the leader's loss, two healthy schedulers elected nobody if they were 300 ms apart, or if one's fsync took 100 ms.

**Cause.** The lease was shorter than a round trip, and a connection's timeout than three. A candidate scaled its election timeout by its own disk alone.

**Fix.** The lease is 1 s, a connection may take 3 s, and the election timeout follows the slowest disk that has not failed.

**Cost.** After a partition, a connection can take 2 s longer to be tried again.

**Tests.** `TestDistantNodesElectAndCommit`, `TestCandidateWaitsForAVoterWithASlowDisk`.
