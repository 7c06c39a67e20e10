# The examples and the listing gave four wrong answers

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** A Parquet file with two key columns was published with keys outside its range. The pyarrow example dropped one of two columns of the same name. A page of `/chunks` was older than `min_snapshot`. The example engine summed by the wrong key field.
- **Cause:** Validation read the last matching column, and a Python dictionary keeps one value for a name. A cursor overrode `min_snapshot`. An engine was not told the key field, so no flag could serve two datasets.
- **Fix:** Validation refuses an ambiguous key column, and both examples any repeated name. Such a cursor gets `cursor_expired`. Gateways and workers pass `key_field` to the engine.
- **Cost:** The example engine needs `--key-field` beside a worker of an earlier release.
- **Test:** `TestValidatorRefusesAnAmbiguousKeyColumn`, `TestParquetExamplesPrintExactRowsOrFail`, `TestListingRefusesACursorBelowMinSnapshot`, `TestExampleEngineAnswersThroughAGateway`.
