# Polls of one large change stalled the leader

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** Beside 1,000 `GetChange` calls that waited for a change of 200,000 chunks, every put to another dataset failed.

**Cause.** Each call explained the change at every commit, which visits its additions under the driver's mutex.

**Fix.** The leader reuses the status of a large pending change for 5 µs per addition. Reusing only the explanation was not enough, because the status also visits the additions. That also covers calls without a wait, and `ListChanges`.

**Cost.** The ready count and the reason of a pending change of 200,000 chunks can be a second old. Its state, priority and decision are always current.

**Tests.** `TestPollsOfALargeChangeShareItsExplanation`.
