# A node did not log why it stopped

- **Symptom:** In [the history check](../history-check.md), a scheduler several times exited with status 0, although the test had sent it no such signal. Its log had no cause.
- **Fix:** Every role logs "stopping" with the signal's name. The sender is still unknown.
- **Test:** `TestEachRoleLogsTheSignalThatStopsIt`.
