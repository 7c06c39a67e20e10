# A wholly skipped import kept its marker

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An import failed because every chunk was skipped. After a later restore on empty disks, its repetition was refused.

**Cause.** The client took its empty changes for a partial submission, and kept the marker.

**Attempt, undone.** Removing the marker let the retry of a stalled import replace a correction after the loss of all disks, as another independent tester (a model) showed. The marker was the only remaining record of its beginning. A response does not say for each chunk whether the beginning caused its skip, so the client cannot remove only the needless markers.

**Status.** Open: a refusal that `--force` overrides is milder than that loss.

**Test.** `TestWhollySkippedImportCanBeRepeatedAfterARestore` is expected to fail. `TestRetryOfAWhollySkippedImportKeepsARestoredCorrection` shows the loss.
