# `OLD=NEW` captured the uploads of a dataset

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** With `OLD` equal to `NEW/v1`, an object uploaded for the dataset `v1` would be read from another URL.
- **Cause:** Uploads ignored the rule that the longest prefix wins.
- **Fix:** Such an upload goes to the next writable origin, or is refused with the reason.
- **Cost:** The dataset needs another name or origin.
- **Test:** `TestUploadInsideAMovedPrefixIsRefused`.
