# Throttling prevented a recovery

**Found by** an independent tester (a model) of the documented behavior of stores.

**Symptom.** With 30% of the requests refused, and 800 segments, no recovery ended.

**Cause.** The first failed read discarded all others.

**Fix.** Each object has nine attempts, and the search for the head three.

**Cost.** An unreadable object fails a load 1.3 s later, in addition to the time of its attempts.

**Tests.** `TestLoadRepeatsEachFailedRead`.
