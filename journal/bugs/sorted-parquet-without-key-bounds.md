# A sorted Parquet file was refused as unsorted

**Found by** an independent tester (a model) of filters.

**Symptom.** With a decimal or float key, or without statistics, a selection above 256 MiB gave `scan_limit`.

**Cause.** Without the bounds of later row groups, the merge held every row until the last one.

**Fix.** The plan reads missing bounds from the key column. They also exclude row groups by key.

**Cost.** For such a file, every query reads the key column before its first row.

**Tests.** `TestSortedFileWithoutKeyBoundsIsStreamed`.
