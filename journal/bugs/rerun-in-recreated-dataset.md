# A rerun undid a correction in a re-created dataset

- **Found by:** an independent tester (a model) of placement.
- **Symptom:** an old put replaced the corrected rows of the new dataset.
- **Cause:** a dataset's deletion changed the keys of its tombstones, and gave its chunks none.
- **Fix:** the keys stay, and the deleted chunks get tombstones. A former chunk may fill only a range that no change of the new dataset has altered.
- **Cost:** replaying a former chunk and then its former correction needs `--force` for the second, because it looks like a stale rerun.
- **Tests:** `TestRerunKeepsTheChangesOfARecreatedDataset`.
