# The DuckDB example renamed ambiguous fields

- **Found by:** an independent tester (a model) of the router and the examples.
- **Symptom:** The struct `{"v":7,"V":8}` was printed as `{"v":7,"V_1":8}`, with exit status 0.
- **Cause:** The check compared DuckDB's top-level names with the file's names at all levels.
- **Fix:** It refuses any two fields of one parent whose names are equal, ignoring ASCII letter case.
- **Cost:** One self-join of the first chunk's schema.
- **Test:** `TestParquetExamplesPrintExactRowsOrFail`.
