# A copy of v0.3.0's data directories collected its source's objects

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The copy elected a leader at once, so `recover --as-copy` was refused. It ran with the source's ID, and its `origin gc` deleted an object that the source served.

**Cause.** Only a recovery made a copy, and a disk that names no archive needs none.

**Fix.** A leader accepts the command too, and seals its own archive as a copy. To protect a source from a mistaken `--config`, the cluster must have been created by v0.3.0 or earlier, and no node may have reported in a term of at least three heartbeat intervals, [nor in an earlier one](wrong-config-makes-source-a-copy.md).

**Limit.** Such directories at other addresses are also what a move of the schedulers during the upgrade looks like, so the command remains necessary.

**Tests.** `TestCopyOfDirectoriesWithoutAnArchiveTakesItsOwnClusterID`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
