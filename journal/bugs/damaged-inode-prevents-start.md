# One damaged inode prevented the start

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** The worker exited with "structure needs cleaning".
- **Cause:** The inventory failed at any error of one file.
- **Fix:** A copy that can be neither inspected nor removed starts as [unreadable](read-error-deletes-copy.md), and so does a link whose adopted file is missing. A leftover that cannot be removed is skipped.
- **Cost:** The file occupies its share of the capacity until the file system is repaired.
- **Test:** `TestWorkerStartsWithAnUnreadableCopy`.
