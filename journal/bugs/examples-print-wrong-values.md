# The Parquet examples printed wrong values with exit status 0

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** pyarrow printed the INT96 date 9999-12-31 as 1816-03-29. DuckDB filtered by `Key` instead of `key`, and printed durations without their units.
- **Cause:** nanoseconds overflow; DuckDB ignores letter case and Arrow's metadata.
- **Fix:** the pyarrow example also reads INT96 in microseconds, and prints the exact reading or fails. The DuckDB query refuses an ambiguous key column, and its script durations.
- **Cost:** files with INT96 are read twice. The DuckDB script needs pyarrow, and reads each footer again.
- **Tests:** `TestParquetExamplesPrintExactRowsOrFail`.
