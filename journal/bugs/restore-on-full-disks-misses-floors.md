# A restore on full disks published chunks below their floor

**Found by** a developer (a model), as the cost of [an earlier fix](restore-drops-listed-copies.md).

**Symptom.** If the workers could not hold both catalogs, the restore waited for more workers. `resume deletions` ended it with chunks below their floor, or without a copy.

**Cause.** No discarded copy could be dropped before the restore had ended.

**Fix.** With deletions resumed, and one retention after the inventories, the planner drops discarded copies for each replica that fits nowhere. By then the last snapshot is older than the grace window, and its queries have ended. Workers report each copy's state before the restore, so the order is: unlisted copies, those that leave two listed ones, those that leave one, and last copies. The restore waits for that space, and repeats no operator meanwhile. The simulator's checker is unchanged.

With three replicas, fill f and every chunk discarded, the floors and one copy of each discarded version need 4f/3 of the capacity. Above f = 75%, no order of steps keeps both. The floors win, and stale reads of the dropped versions fail explicitly.

**Cost.** Such a restore takes at least one retention, 40 minutes by default, even if forced, unless workers are added.

**Tests.** `TestRestoreOnFullDisksPublishesEveryFloor`, `TestRestoreAtThreeQuartersFillKeepsEveryChunkReadable`, `TestRestoreOnFullDisksDropsNothingForOneRetention`, `TestRestoreDropsTheCopiesThatGatewaysNeedLeast`.
