# The last intact copy was deleted for a wrong object

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** After 10 s of EIO, the last holder deleted its file and downloaded an object with a flipped bit.
- **Cause:** The answer to a one-byte range counted as proof that the version could be downloaded again.
- **Fix:** The download runs beside the unreadable copy, which is deleted only when the new bytes are verified and synced. If the copy recovers first, the download is discarded. Without a download, the file is deleted after the retention, and only if alive workers hold the whole floor or the version has left the catalog.
- **Cost:** A repair on the same worker needs room for both files. Schedulers of earlier releases send no floor, so the file stays until their upgrade.
- **Test:** `TestUnreadableCopySurvivesTheDownloadOfAWrongObject`, `TestUnreadableCopyIsDeletedOnlyAtItsFloor`.
