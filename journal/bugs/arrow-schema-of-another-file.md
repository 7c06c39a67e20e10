# The Arrow schema of another file changed values

**Found by** an independent tester (a model) of the filters.

**Symptom.** Beside a column of only nulls, `chunk put` published a duration of 7 s as 7 µs, which the schema guard accepted. After it, polars read the string `z` as null if another chunk had an enum without it, and pyarrow and polars failed on a list if another chunk had an array of another size.

**Cause.** The command gave a file the Arrow schema of another one whose Parquet schema was equal. Only the Arrow schema has a duration's unit, an enum's members and an array's size, and readers apply it to the values.

**Fix.** The Arrow fields are compared. If they differ, the result has no Arrow schema. A duration or a 128-bit integer needs one, so `chunk put` then submits the original file, which the guard refuses. `compact` does not merge a chunk without an Arrow schema with one that has one.

**Tests.** `TestColumnOfNullsIsNoSchemaChange`, in `clients/python/tests/test_null_columns.py`.
