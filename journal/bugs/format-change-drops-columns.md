# A change of the format dropped Parquet columns without the flag

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** With `--format jsonl` alone, rows without a column replaced a Parquet chunk.

**Cause.** The resolver refused an addition without a schema only if it replaced a ZIP chunk.

**Fix.** It does so for every format with a schema.

**Cost.** A conversion from Parquet to JSON Lines or opaque bytes needs `--allow-schema-change`, even if it keeps each column. Opaque bytes have no rows, so they are still compared with JSON Lines only by size.

**Test.** `TestChangeOfFormatDoesNotDropParquetColumns`.
