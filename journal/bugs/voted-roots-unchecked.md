# Some voted roots were never checked

- **Found by:** an independent tester (a model) of the workers and a developer (a model), by reading.
- **Cause:** The upgrade skipped the cluster's own uploads, although two operators set the root of one that was submitted to 673dc45 without `blake3`. A vote also scheduled no hash if the version awaited a check of its size, as a repeated import does.
- **Fix:** Both get the background hash.
- **Cost:** After an upgrade, the leader reads the uploads too. Until it has read a dataset's patched chunks, `origin gc` keeps that dataset's uploads.
- **Test:** `TestUpgradeChecksTheVotedRootOfAnUpload`, `TestVotedRootOfARepeatedImportIsChecked`.
