# The shrink guard compared footers, and a dry run skipped it

**Found by** independent testers (models) of the known issues and of the manual.

**Symptom.** An emptied table of 100 rows was published, and a correct merge of ten small chunks was refused. The dry run of an import accepted a truncated table.

**Cause.** The guard compared file sizes, and a small Parquet file is mostly footer. Only a pending change had its tables compared.

**Fix.** The leader compares the rows of Parquet chunks and tables. `CheckChunks` applies the same code before a put's upload and in a dry run, and replaces the client's own comparison.

**Regression.** Another tester moved the leadership to v0.4.0 while a truncated correction was pending, and 10 rows replaced 1,000: that release compares only bytes, at the submission. So the leader compares the rows before it accepts a change that has under half the bytes, and refuses the change if they are unreadable.

**Cost.** That comparison must fit in the call's timeout, so a merge or recompression of hundreds of chunks can need `--allow-shrink`. A truncated file with over half the bytes fails after its submission, and a leader of v0.4.0 publishes it, as before. JSON Lines is still compared by bytes, since counting its rows needs a whole read.

**Tests.** `TestShrinkGuardComparesTheRowsOfParquet`, `TestPutCannotEmptyASmallTable`, `TestParquetWithUnderHalfTheBytesIsPendingOnlyAfterItsRowsHavePassed`.
