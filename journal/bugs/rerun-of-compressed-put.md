# After the upgrade, the rerun of a put of a gzip file undid a correction

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** the corrected-away rows were served again.
- **Cause:** b376605 published the compressed bytes. Later clients decompress them, so the hash matched no tombstone.
- **Fix:** `Put` also makes a dry run with the hash of the file as given.
- **Cost:** one more hash and one more call for a compressed file.
- **Tests:** `TestPutRecognizesTheRerunOfACompressedFile`.
