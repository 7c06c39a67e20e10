# Formats mixed while a dataset's first chunk was pending

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** JSON Lines and Parquet both became visible without `--format`.
- **Cause:** the dataset's format was set at the first publication, and `Put` sent a detected format as a declared one.
- **Fix:** the first submission sets it, and an abort that leaves the dataset empty resets it. `Put` marks a detected format, which is checked again at the submission, after the upload.
- **Tests:** `TestPendingFirstChunkSetsTheFormatUntilItFails`, `TestFirstChangeHasOneFormat`.
