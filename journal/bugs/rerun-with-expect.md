# A rerun with `--expect` undid a deletion

- **Found by:** three independent testers (models).
- **Symptom:** an import that expected an unchanged chunk restored another chunk that had been deleted since.
- **Cause:** any expected version switched the guard off for the whole request.
- **Fix:** an outdated chunk is permitted only in place of expected versions, and only if no key of its range was deleted after a newer version was issued.
- **Tests:** `TestExpectationOfAnUnchangedChunkPermitsNoOutdatedOne`.
