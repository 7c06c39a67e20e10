# One read error deleted an intact copy

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** Under a second of EIO on each holder in turn deleted all three copies of a retained version.
- **Cause:** EIO and ENOENT counted as corruption.
- **Fix:** Only wrong bytes or a wrong size are corruption. Any other error makes the copy suspect, and it is reopened and verified after 1, 3 and 7 s. A failure counts only while the disk's probe passes and the directories exist. A missing file is then lost. After three other failures the copy is reported absent, keeps its file, and is verified at least every 32 s. It is deleted only [once it has been replaced](wrong-object-permits-deletion.md). Reporting it absent at once was rejected, because that removes the record of a replaced version.
- **Cost:** A bad sector counts toward the floor for 7 s. An unreadable file can occupy its space for a retention.
- **Test:** `TestCopyIsKeptAfterOneReadError`, `TestCopySurvivesReadsWhileItsDirectoryIsMissing`, `TestUnreadableCopyIsDeletedOnlyIfItCanBeDownloaded`.
