# A null count that was too low hid rows

**Found by** an independent tester (a model) of other readers' bug reports.

**Symptom.** `where=FIELD:null` returned no row from a file whose footer counted no null. Null keys passed the validation in the same way.

**Cause.** Both trusted the count, which old writers understate.

**Fix.** A scan never uses it. Publishers and workers read the key column even if it has statistics, and refuse a null, or a key outside the stated bounds. Where that column exceeds the validator's limits or encodings, the statistics still decide, and a scan fails at a null key.

**Cost.** A filter for nulls reads its column in every row group. A validation decodes the keys.

**Tests.** `TestWrongNullCountHidesNoRow`, `TestParquetThatContradictsItselfIsInvalid`.
