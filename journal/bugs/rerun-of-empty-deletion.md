# The rerun of a deletion that first found nothing removed a correction

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** a job that clears a range and fills it deleted a later correction when it ran again.
- **Cause:** a refused deletion left no tombstone.
- **Fix:** it is still refused, because an empty range is often a typing error, but it leaves a tombstone. A dry run leaves none.
- **Cost:** a later deliberate deletion of exactly that range needs `--force` or `--expect`.
- **Tests:** `TestRerunOfADeletionOfAnEmptyRangeKeepsLaterChunks`.
