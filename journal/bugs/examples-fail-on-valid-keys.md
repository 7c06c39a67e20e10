# The Python examples failed on valid key columns

**Found by** an independent tester (a model) of the clients.

**Symptom.** read_parquet.py ended in an unexplained traceback for a key column in another letter case, and both examples did for a date or timestamp key.

**Cause.** The cluster ignores the letter case if no name is equal, and takes the stored number of such a key. The examples did neither.

**Fix.** read_parquet.py does both, and ignores the key bounds that polars can order wrongly. DuckDB does not keep the stored unit, so read_range.sql refuses such a key with a message.

**Tests.** `TestParquetExamplesPrintExactRowsOrFail`.
