# An unreadable copy stayed listed

- **Found by:** independent testers (models) of the workers and of earlier reports.
- **Symptom:** After EACCES on a chunk, or EIO in its tree, every read failed and nothing was repaired.
- **Cause:** Only four errors had any consequence, and only a wrong checksum rebuilt a tree.
- **Fix:** Every error but a lack of descriptors or memory starts [verifications](read-error-deletes-copy.md). Any failed read of a tree rebuilds it.
- **Cost:** None.
- **Test:** `TestUnreadableCopyStopsCountingUntilItRecovers`, `TestUnreadableTreeCountsAsDamaged`.
