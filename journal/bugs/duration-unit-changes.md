# The unit of a duration changed without a flag

**Found by** an independent tester (a model) of the clients.

**Symptom.** One answer had two seconds as 2000000000 and as 2000000.

**Cause.** Both columns are INT64 in Parquet. Only `ARROW:schema` in the footer has the unit.

**Fix.** A schema describes such a column as `DURATION(unit=NANOS)`. It reads that FlatBuffer with Google's library, since Arrow's would be far larger.

**Cost.** The hashes of these schemas change. A `schema_hash` of v0.4.0 is still accepted, and does not cover the unit. A client of v0.4.0 needs `--allow-schema-change` beside such a chunk of a later one.

**Tests.** `TestSchemaHasTheUnitOfADuration`, `TestDamagedArrowSchemaKeepsTheColumns`.
