# The audit's budget check exempted a real download

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** Two versions with the same bytes could both count as links.
- **Cause:** The exemption was per version for the whole run, and each version could be the base of the other.
- **Fix:** Each appearance of a file is judged separately. Of equal files that appear in one scan, one counts as a download.
- **Cost:** None.
- **Test:** `TestBaseOfALinkCountsAsADownload`.
