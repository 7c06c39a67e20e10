# A command's timeout hid why it had waited

- **Found by:** `TestPublisherWaitsUntilTheDiscardedChangesAreRepeated`, in 5 of 80 runs on a loaded machine.
- **Symptom:** A publisher that waited for `resume deletions` reported only "no connection before the timeout".
- **Cause:** The error named only the last attempt, which `--timeout` itself had interrupted.
- **Fix:** It also names the most frequent reason, if that differs.
- **Test:** `TestTimeoutDuringAnAttemptKeepsTheReasonOfTheOthers`.
