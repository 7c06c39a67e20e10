# A manifest lost records, and `--replace` deleted their chunks

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The import exited 0, and 100 of 300 rows were gone.

**Cause.** A first record without a hash passed as a title, `#42` in an ignored column as a comment, and a record between two lone quotation marks as part of a cell.

**Fix.** One test, `resemblesRecord`, guards every place that skips text. An ambiguous line is refused with its number. An import must also cover the keys that it removes; see [the incomplete replacement](incomplete-replacement.md).

**Cost.** A first value that starts with `#` must be quoted.

**Tests.** `TestReadRefusesLinesThatMayBeRecords`.
