# `--expect V` removed another version

- **Found by:** an independent tester (a model) of placement.
- **Symptom:** after V's change was cancelled, the change that expected V replaced V's predecessor.
- **Cause:** the expectation was forgotten after the submission, and an abort exchanged the removals.
- **Fix:** a change with an expectation, a revert, and a mere repetition are stored as conditional, and fail with their dependency.
- **Tests:** `TestExpectationFailsWithTheExpectedVersion`, `TestNoRerunUndoesALaterChange`.
