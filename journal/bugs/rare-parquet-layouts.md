# Three kinds of valid Parquet gave no rows

**Found by** an independent tester (a model) of other readers' bug reports.

**Symptom.** A map without values, the codec LZ4, and column sizes of parquet-mr before 1.2.9 were published, and then gave `unsupported_data`.

**Cause.** The scan knew none of them.

**Fix.** Such a map is the list of its keys. LZ4 is read with or without Hadoop's framing. A column's last page may exceed its stated size by the dictionary's header.

**Cost.** None.

**Tests.** `TestRareLayoutsAreRead`, `TestLZ4IsReadWithHadoopsFraming`.
