# A null array of DuckDB shifted the values of a list

**Found by** an independent tester (a model) of the clients.

**Symptom.** For `STRUCT(id INT, xy INT[2])[]` with one null `xy`, `/rows` gave the next element's value under the wrong `id`, with status 200.

**Cause.** DuckDB writes one entry for each element of a null array, where the format has one in all. The scan compared no level with its position, so it took the further entries for elements.

**Fix.** Each entry must have the repetition level and at least the definition level that its position implies, and all columns of a list must end together. A null consumes the entries that repeat it at a deeper level, which hold no value. Anything else is `unsupported_data`.

**Tests.** `TestNullArraysOfDuckDBShiftNoValue`, `TestLevelsThatContradictTheirPositionAreRefused`. Once, 750 random nested files of DuckDB, polars and pyarrow with arrays and nulls equalled their source values.
