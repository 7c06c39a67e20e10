# A Parquet file with rows was refused as empty

**Found by** an independent tester (a model) of real Parquet files.

**Symptom.** `repeated_no_annotation.parquet` of apache/parquet-testing needed `--allow-empty`.

**Cause.** Its footer counts no rows, but its row groups do.

**Fix.** The row groups decide, as they do for readers.

**Cost.** None.

**Tests.** `TestValidatorDetectsTheFormatOfValidObjects`.
