# scan_limit came far below its documented limits

**Found by** an independent tester (a model) of filters.

**Symptom.** It came for 20 MB from 1,100 unsorted row groups, after a pause of the gateway, and for a slow reader of long rows.

**Cause.** The merge was charged the capacity of each batch. A slice counted its wall time. Queued batches counted toward the limit of a row group.

**Fix.** A held batch is clipped. A slice counts as at most 100 ms. A job's queue is limited in bytes, and the job waits. The stored bytes of a page are released once it is decoded.

**Cost.** A step that really computes for over 100 ms is undercounted.

**Tests.** `TestSmallSelectionOfManyUnsortedRowGroupsMeetsNoLimit`, `TestPauseOfTheProcessIsNoCPUTime`, `TestSlowReaderOfLargeRowsMeetsNoLimit`.
