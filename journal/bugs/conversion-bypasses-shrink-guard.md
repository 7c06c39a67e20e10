# Converting a table bypassed the shrink guard

**Found by** an independent tester (a model) of the clients. It was a regression: v0.4.0 compared the bytes of the whole ZIP file.

**Symptom.** A correction replaced 10,000 rows of `logs.jsonl` by an empty `logs.parquet`, with `--allow-schema-change` alone.

**Cause.** Sizes and rows were compared by file name. A whole chunk that changed its format was compared only by bytes, so JSON Lines with a fraction of the rows could replace Parquet.

**Fix.** Rows are compared by table name, whatever the two formats are, also between a JSON Lines chunk and a Parquet chunk. The counts of Parquet come from the footers that the check has already read.

**Cost.** The leader counts the rows of a converted chunk before the decision. If a scheduler of v0.4.0 takes over a pending conversion, it does not.

**Tests.** `TestConversionOfATableCannotLoseMostRows`, `TestPutOfAConversionCannotLoseMostRows`, `TestImportOfAConvertedChunkCannotLoseMostRows`.
