# The search for a dataset's first chunk was quadratic

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** 200,000 searches behind 20,000 pending changes took over 10 s, under the mutex.

**Cause.** Each opaque version that waits for its dataset's format scanned the earlier pending changes, in each cycle.

**Fix.** The result is kept until a change is submitted or ends.

**Cost.** None.

**Tests.** `TestSearchForTheFirstChunkDoesNotRepeatItsScan`.
