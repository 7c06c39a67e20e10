# Concatenated Parquet files were published, and half of the rows read

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** 17 of 54 real files passed when concatenated with themselves.

**Cause.** The check looked at one offset, which assumes that the footer describes every byte before it.

**Fix.** The whole undescribed length is searched for a trailer that another file follows. A truncated first file has [its own rule](truncated-then-padded-parquet.md). All 58 readable test files of parquet-go are now refused when doubled, and none when single.

**Cost.** A valid file is read for as many bytes as its footer leaves undescribed.

**Tests.** `TestValidatorNamesTheDefectOfAParquetFile`.
