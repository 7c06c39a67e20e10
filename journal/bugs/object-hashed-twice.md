# The schedulers hashed an object twice

- **Found by:** a developer (a model), as one failure of `TestMigrationKeepsCopiesBetweenTheStartsOfWorkers` on a busy machine.
- **Cause:** The log does not tell three causes apart. That run preceded 2d406ca, which removed two: a peer repeated a read after five cycles, 500 ms in this test, and a cycle could start a finished check again before its report arrived. The third remained: the leader discarded a report that supplied only a root when it proposed the cycle, which could still be fenced.
- **Fix:** The leader keeps the report until the root is committed.
- **Cost:** None.
- **Test:** `TestFencedCycleDoesNotRepeatTheHashForARoot`, `TestFinishedCheckIsNotRepeatedBeforeItsReportArrives`.
