# Empty schedulers recovered the oldest archive of a chain of moves

**Found by** an independent tester (a model) of the fixes to fills.

**Symptom.** The origins were `C`, `A=B` and `B=C`. A had been down during its move, so it had no pointer. The disks were lost before the archive had moved to C. The schedulers recovered A's outdated archive although B answered, and reported a rollback.

**Cause.** Since [moves are chained](second-origin-move-is-not-chained.md), A is a former location of C too, and the search took the first with a head.

**Fix.** It reads all former locations, and takes the latest head. Where a silent former location forbids a new cluster, it also forbids the use of an earlier one in its chain.

**Cost.** A former origin that hangs delays the first search, wherever it is listed. If B is lost, a recovery from A needs `--archive`, which the error says.

**What remains.** Heads of different cluster IDs have no order, so the first listed one is used.

**Tests.** `TestEmptySchedulersRecoverTheLatestArchiveOfChainedMoves`, `TestEmptySchedulersWaitForTheLaterLocationOfChainedMoves`.
