# A change that admission refused was applied by a late attempt

- **Found by:** an independent tester (a model) of the fixes for repeated calls.
- **Symptom:** during a rolling change of `--origin`, the late attempt of a refused change overwrote a correction, a refused deletion removed a later chunk, and the retry of a committed change got `invalid_argument`.
- **Cause:** the receiving scheduler refused before any receipt was read or written, and receipt keys hashed the index among the admitted requests.
- **Fix:** from command version 3 on, every request enters the log with its refusal, if any. The state answers from the call's receipt, then from the idempotency key, and only then with the refusal, which it records. A request for a dataset outside the caller's scope is logged empty, so its key reveals no change.
- **Cost:** a refused change takes a commit.
- **Tests:** `TestFirstOutcomeSurvivesAChangeOfOrigins`, `TestIdempotencyKeyRevealsNoChangeOfAnotherDataset`.
