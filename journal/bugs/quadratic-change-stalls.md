# Cancellations, failures and deletions took quadratic time

- **Found by:** two independent testers (models).
- **Symptom:** the scheduler API did not answer for 16 to 80 s.
- **Cause:** an abort examined the whole aborted change for each dependent, and sorted and hashed a whole successor for each failed dependency. Each submission scanned every pending deletion.
- **Fix:** a dataset maps each key to the last pending change that alters it, which gives the dependencies. An abort has at most one successor, whose removals are spliced by binary search. The scans of past deletions for each outdated chunk, and of the history for each revert, use an index by range. The slowest `GetStatus` fell from 25 s to 0.2 s with 1,000 failures under a deletion of 200,000 chunks, and from 24 s to 0.2 s with 60,000 deletions. After the cancellation of 200,000 chunks with 3,000 dependents, `status` answers in 3 s instead of 74 s (one run each, on a busy machine).
- **Cost:** an index entry of 32 bytes for each change in the history. A request still visits each pending change on which it depends directly.
- **Tests:** `TestDependentChangesDoNotTakeQuadraticTime`.
