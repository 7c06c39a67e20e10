# A rebuild skipped a correction after a forced deletion

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** an import, `chunk delete --force` and the import of a correction were repeated after `dataset delete`. The correction was skipped, with exit status 0.
- **Cause:** a forced deletion always counts as new, and a skip became a refusal only if the range had a chunk.
- **Fix:** a former chunk that followed a deletion of its keys is also refused if they have been deleted again.
- **Cost:** that step of the rebuild needs `--force`, because the forced deletion cannot be told from a deliberate new one.
- **Tests:** `TestFormerCorrectionIsRefusedAfterARepeatedForcedDeletion`.
