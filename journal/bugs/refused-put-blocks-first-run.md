# A refused put made its bytes outdated

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** after the publisher had deleted the obstacle, the same put was refused, and an import skipped its bytes.
- **Cause:** the beginning of the upload was recorded before the dry run and the size check.
- **Fix:** the client records it after its checks, by `CreateUpload` with `record_only`. The state also ignores a target whose ranges cut a chunk.
- **Cost:** one more call and commit for each put.
- **Tests:** `TestRefusedPutHasNoEffectOnLaterCommands`, `TestPutThatCutsAChunkCanBeRepeatedAfterItsDeletion`.
