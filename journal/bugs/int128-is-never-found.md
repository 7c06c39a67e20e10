# No filter found an Int128 of polars

**Found by** an independent tester (a model) of the clients.

**Symptom.** 300 was served as `0x2c0100...`, and `where` with that value gave an empty answer.

**Cause.** The column is an unannotated `FIXED_LEN_BYTE_ARRAY(16)` with little-endian values and big-endian bounds. Only `ARROW:schema` has its type.

**Fix.** With that type, the column is a number in JSON and in `where`, and the schema guard tells it from bytes. No bounds of 16 bytes count, because the Arrow schema may be absent.

**Cost.** Readers get numbers instead of hexadecimal strings. A condition on any binary column of 16 bytes reads that column. The `schema_hash` of such a file changes; the former one is still accepted.

**Tests.** `TestIntegersOf128BitsAreNumbers`.
