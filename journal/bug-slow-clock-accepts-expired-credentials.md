# A scheduler with a slow clock accepts expired credentials

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Credentials outlast their `--ttl` by the clock's error.

**Cause.** Each server compares a certificate with its own clock.

**Fix.** None was built. Using the latest time of any scheduler would let one fast clock lock every client out of all three. The median of the three would work, but needs a new exchange of clocks between schedulers. Revocation needs no clock.

**Cost.** None.

**Tests.** `TestSchedulerWithASlowClockRefusesExpiredCredentials` is expected to fail.
