# A change of the format dropped tables or rows without their flags

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `--format jsonl` alone, one file replaced a ZIP chunk of three tables. With `--format zip`, 10 rows replaced 1,000 of JSON Lines.

**Cause.** Only Parquet and ZIP additions had a schema check. Rows were compared by table name, and a plain chunk has none.

**Fix.** The resolver refuses a JSON Lines or opaque addition that overlaps a removed ZIP chunk, without `allow_schema_change`. The leader also compares the rows of all tables together if plain and ZIP chunks meet, or if no table keeps its name.

**Cost.** Such a conversion has its rows counted, and one that keeps only a small table also needs `--allow-shrink`.

**Test.** `TestChangeOfFormatKeepsTheGuardsOfTablesAndRows`.
