# A restart discarded the download beside an unreadable copy

- **Found by:** a model, by reading the code.
- **Symptom:** The repair started again at its first byte.
- **Cause:** The store removed the partial file of every version that had a copy, readable or not.
- **Fix:** It keeps one beside an unreadable copy, and the worker resumes it.
- **Cost:** None.
- **Test:** `TestRestartResumesTheRepairOfAnUnreadableCopy`.
