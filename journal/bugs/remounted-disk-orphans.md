# A brief unmount left files outside the capacity

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** A worker held 29 MB with a capacity of 20 MB.
- **Cause:** It discarded each copy that it could not open, and a deletion in a missing directory counted as done.
- **Fix:** Errors [do not count](read-error-deletes-copy.md) while a directory is missing, and a deletion fails until the directory is back.
- **Cost:** Deletions wait until vanished directories return, or a restart recreates them.
- **Test:** `TestDeleteFailsWhileItsDirectoryIsMissing`. It replaces `TestDeleteSucceedsAfterDirectoriesVanish`, which required the bug.
