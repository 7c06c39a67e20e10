# A compressed table of zero bytes was published as an empty table

**Found by** an independent tester (a model) of the clients.

**Symptom.** `logs.jsonl.gz` of a compressor that had died before its first write gave a table without rows, and exit status 0.

**Cause.** The name lost its extension, but only the first bytes selected the decompression.

**Fix.** `PackTables` refuses an empty file with such an extension.

**Tests.** `TestCompressedTableWithoutBytesIsRefused`.
