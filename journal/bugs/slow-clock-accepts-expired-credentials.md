# A scheduler with a slow clock accepted expired credentials

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Credentials outlasted their `--ttl` by the clock's error. A fast clock ended them early.

**Cause.** Each server compared a certificate or token with its own clock.

**Fix.** Schedulers and the file origin read the `Date` header of each scheduler's `/healthz`, which every release sends. Client certificates and join tokens expire by the median of those clocks and the local one. A sample advances with the monotonic clock, so it outlasts its scheduler's outage. The latest time of any scheduler, or the latest that the local clock has shown, would let one fast clock lock every client out, the second even after its correction.

**Cost.** One TLS handshake with each scheduler address every 5 s, from each scheduler and origin.

**A tie.** With two clocks, a slow local one looks the same as a fast peer. The later one then decides expiry, but not the time of issue, if it is at most 48 hours ahead, which is the skew that certificates allow. So a fast peer, while the third scheduler has not been reached since the start, ends a `--ttl` early by its error. Credentials that renew on schedule have weeks left, and are not affected.

**What remains.** A server that has read no other clock, or only one that is over 48 hours ahead, uses its own. Its inputs are then those of a correct clock beside a fast peer, which could otherwise expire every credential. A stored or signed time as a lower bound has the same fault after a clock was ahead.

**Tests.** `TestSchedulerWithASlowClockRefusesExpiredCredentials`, `TestHandshakeUsesTheMedianClock`, `TestOneWrongClockChangesNoLifetime`, `TestOnlySchedulersOfTheClusterSupplyOneClockEach`. `TestSlowClockWithoutAMajorityRefusesExpiredCredentials`, `TestTieOfClocksExpiresTokens`, `TestTieOfClocksEndsARunningRequest`, `TestTieWithAFastPeerExpiresNoDefaultCredentials`. `TestVerySlowClockWithoutAMajorityRefusesExpiredCredentials` is expected to fail.
