# A revert published bytes that were never visible, or failed

- **Found by:** three independent testers (models).
- **Symptom:** the revert of a change that had superseded another restored the superseded object, which could be missing, or was refused after a cancelled split.
- **Cause:** its targets were the versions that the request had matched, not those that the publication removed.
- **Fix:** at command version 3 a revert restores what was visible. Changes that became visible earlier keep their stored targets, because nothing else was recorded.
- **Tests:** `TestRevertRestoresWhatWasVisible`, `TestCatalogMatchesSequentialModel`.

A superseded change does not return when its successor is reverted: it needs a rerun with `--force`. The simulator's scenarios expect its chunks back (seed 2048 reported a gap), so its publisher now does that.
