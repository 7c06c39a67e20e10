# The pyarrow example omitted rows of a key field with a dot

**Found by** a developer (a model), who compared both Parquet examples with exact arithmetic for 23 kinds of key column.

**Symptom.** With the key field `a.b` and a struct `a` with a field `b`, rows were missing, with exit status 0. Most queries of a decimal key failed, and so did large bounds for a floating-point key.

**Cause.** Both columns have the path `a.b`, so row groups were selected by the nested one's statistics. Arrow casts the bounds to the key's type.

**Fix.** The column's name must match too. Python compares keys that are not integers. Both examples fail with an error for a temporal key.

**Test.** `TestParquetExamplesPrintExactRowsOrFail`.
