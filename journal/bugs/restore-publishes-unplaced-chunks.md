# A restore published chunks without a replica

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Reads failed for one download, or until workers that had joined after the backup reported.

**Cause.** The restore waited only for the inventories of the backup's workers, and ordered no download.

**Fix.** It now downloads each chunk that has less than half of its floor, all first copies before any second. It ends when those have their floor. At three replicas and 75% fill, the free space equals one copy of the whole catalog. For fuller disks, see [the removal of early drops](restore-drops-listed-copies.md).

A long restore exposed another fault: the discarded copies' retention ran from their inventory, while gateways still read them. It now starts at the first snapshot.

**Cost.** Changes and starting gateways wait for those downloads.

**Tests.** `TestRestorePublishesOnlyPlacedChunks`, `TestRestoreAtThreeQuartersFillKeepsEveryChunkReadable`, `TestRetentionOfDiscardedCopiesStartsAtTheEndOfTheRestore`, `TestRestoreWithoutWorkersEndsOnlyByAnOperator`.
