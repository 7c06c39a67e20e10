# An invalid compressed table filled the disk

**Found by** an independent tester (a model) of the clients.

**Symptom.** `chunk put` of a directory wrote all 4 GB of zeros in a `logs.jsonl.zst` of 135 kB to a temporary file.

**Cause.** Only a single file was validated during its decompression.

**Fix.** Packing stops at the first decompressed line that is too long or no JSON object, and at the size limit of an upload. It does not know the dataset, so keys are still validated afterwards.

**Cost.** The syntax of a compressed table is checked twice.

**Tests.** `TestDecompressionOfATableStopsAtTheFirstInvalidLine`.
