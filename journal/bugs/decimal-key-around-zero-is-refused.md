# A valid decimal key around zero was refused

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** `chunk put` refused a Parquet file with right statistics and a decimal key in the encoding DELTA_BYTE_ARRAY, if its range had keys below and above 0.

**Cause.** A regression of the fix for the bounds of polars. Such keys are read, and an encoding or size beyond the reader's limits counted as a defect.

**Fix.** If the statistics are complete, only a key outside the range or a null refuses the file, as in the comparison of keys with their statistics.

**Cost.** Beyond those limits, such as 128 MiB of keys in one row group, wrong bounds of polars go undetected, as in v0.4.0.

**Test.** `TestDecimalKeysAroundZeroInAnUnknownEncodingAreValidatedByTheirStatistics`.
