# Short appends starved a longer correction

**Found by** an independent tester (a model) of the core.

**Symptom.** While appends of 0.4 MB used the whole budget of three workers, a correction of 3 MB stayed at 0 B for two minutes.

**Cause.** A regression of [the fix for large chunks](large-chunk-blocks-appends.md). Brief copies precede every longer download, and the planner ages only lower priorities. Parts and short patches could do the same, also to a last copy.

**Fix.** The worker counts the bytes that it requests ahead of the download that is first by priority and age, less that download's own. Above four cycles of the budget, that download gets the excess first, so it has half of the budget. The bytes are weighted by how long they occupy the budget: with plain bytes, another tester (a model) saw a download from an origin with 0.7 s of latency hold all of it, and appends time out. Reserving nothing for a download without a free connection did not help. Giving it the whole budget was rejected: appends would again wait for a large chunk. The planner is unchanged: once a worker has only brief downloads, it admits a long one under the same limit.

**Cost.** After such a burst, short transfers run at half speed while an older download remains.

**Tests.** `TestShortTransfersLeaveHalfOfTheBudgetToAnOlderDownload`, `TestDistantDownloadLeavesHalfOfTheBudgetToShortTransfers`.
