# Concurrent scans deadlocked on memory

**Found by** an independent tester (a model) of filters.

**Symptom.** 40 reads of one key from a DuckDB file made no progress for 15 s, and most were then refused.

**Cause.** Each scan held its first page while it waited for memory for the next. The merge of an unsorted file grew in the same way.

**Fix.** A scan that cannot grow within 100 ms releases everything, waits for up to twice what it has needed, and resumes after its last row. A reserve for the oldest scan was rejected on paper: it takes half of the memory, and one slow reader would hold it.

**Cost.** While memory is short, a scan reads its current row groups again, and keeps the larger reservation [for a while](started-scans-starve-for-memory.md).

**Tests.** `TestScansThatOutgrowTheSharedMemoryAllFinish`, `TestScanThatWaitsForMemoryResumesAfterItsLastRow`.
