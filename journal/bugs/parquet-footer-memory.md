# A Parquet file of 3 MB crashed every worker

**Found by** an independent tester (a model) of the guards.

**Symptom.** One file took 1.2 GiB to validate, and validations added up.

**Cause.** Three bytes of a footer decoded to a whole column chunk.

**Fix.** Only the fields that the checks need are decoded. A process holds 2 MiB of footers, or a single larger one, and one key column at a time.

**Cost.** Large footers are validated one at a time.

**Tests.** `TestParquetValidationAllocatesLittleMemory`.
