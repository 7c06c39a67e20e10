# A command confirmed a change that never became visible

- **Found by:** two independent testers (models) of the clients.
- **Symptom:** the rerun of a failed import or put with its idempotency key exited 0. So did `put --wait` when a deletion superseded it, and it printed the deletion's ID.
- **Cause:** the CLI ignored the state of a returned change, and `Wait` followed the successor.
- **Fix:** every command that submits checks the states, and `Wait` fails for a superseded change. `change status` without `--wait` only reports.
- **Tests:** `TestIdempotencyKeyNeverHidesAFailureOrOtherContents`, `TestWaitExplainsWhyItEnds`.
