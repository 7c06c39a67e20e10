# The rerun of a failed change undid a revert

- **Found by:** three independent testers (models).
- **Symptom:** a range that a revert had emptied was filled again.
- **Cause:** emptied ranges were recorded only for requests with `replace`.
- **Fix:** command version 3 records them for every change.
- **Tests:** `TestRerunOfAFailedChangeKeepsARevert`.
