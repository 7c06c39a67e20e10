# A repeated revert undid later changes

- **Found by:** two independent testers (models).
- **Symptom:** a revert was accepted if later changes ended at the same bytes, or at an empty range.
- **Cause:** it compared only contents.
- **Fix:** it also examines the later overlapping changes. A change and its revert cancel out, so that reverts can go newest first, but not after the first run of the same revert. `--force` compares only contents.
- **Tests:** `TestRevertIsRefusedAfterLaterChangesThatEndAtTheSameBytes`.
