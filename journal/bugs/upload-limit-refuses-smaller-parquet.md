# An upload limit refused an import of smaller Parquet files

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** 192 recompressed chunks were refused after 15 s at `--upload-limit 500KB/s`. The error blamed the intact origin.

**Cause.** Since the verification of compared schemas, the rows of a chunk without a stored schema hash came from a worker first, also during the submission's call. The error had its initial value if the origin was never asked.

**Fix.** A check within a call reads the rows from the origin first. The check of the pending version repeats the comparison with a worker's copy.

**Test.** `TestDryRunReadsTheReplacedRowsFromTheOrigin`.
