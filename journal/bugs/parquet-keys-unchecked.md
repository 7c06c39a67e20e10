# Parquet files were published with keys outside their range

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Files without statistics, with string or NaN keys, or without the key column replaced a live chunk.

**Cause.** Only statistics were checked, and their absence gave at most a warning. They omit NaN.

**Fix.** A file with rows needs a numeric key column. Publishers, workers and the leader read it unless its statistics cover every key. The library allocates by counts inside the file, so it gets only that column, after limits on its pages.

**Cost.** 0.33 s for ten million keys without statistics. Files without the column need the format `opaque`. Columns above the limits, or with rare encodings, need statistics.

**Tests.** `TestValidatorReadsKeysWithoutStatistics`, `TestValidatorNamesTheDefectOfAParquetFile`, `TestInvalidParquetIsNotPublished`.
