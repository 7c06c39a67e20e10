# A distant chunk admitted another schema

**Found by** an independent tester (a model) of the clients.

**Symptom.** An append differed in a type from the only chunk that it adjoined, without a flag, because a chunk a million keys away had that type.

**Cause.** The nearest visible chunk on each side was a reference at any distance.

**Fix.** If an addition replaces or adjoins a chunk, distant ones do not count. The exception is the predecessor while a pending change, or a chunk of the same dry run, ends where the addition starts. Otherwise the last file of an import that fills a gap would pass or fail by the order of the checks.

**Cost.** Filling a gap with the schema of the following chunk needs `--allow-schema-change` for the first file.

**Tests.** `TestDistantChunkIsNoSchemaReferenceBesideAnAdjoiningOne`, `TestImportFillsAGapBetweenTwoSchemas`.
