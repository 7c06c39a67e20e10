# Slow holders make the leader read whole replaced Parquet objects

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** At `--upload-limit 20KB/s`, a dry run of 8 corrections read all 161 MB of the replaced objects, which had no stored schema hash.

**Cause.** Without that hash or a worker's proof, only the SHA-256 of the whole object verifies the origin's footer.

**Not fixed.** Trusting that footer would again let a correction drop a column, and waiting for the holders would let their limits fail the call. The check of a submitted change gives the holders a further second for each 10 MB of the chunk, but [verifies the replaced rows](overwritten-footer-loses-rows.md) in the same way, also with a stored hash.

**Test.** `TestCorrectionReadsNoWholeParquetObjectIfItsHoldersAreSlow`, an expected failure.
