# A scheduler with a slow clock accepted expired credentials

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Credentials outlasted their `--ttl` by the clock's error. A fast clock ended them early.

**Cause.** Each server compared a certificate or token with its own clock.

**Fix.** Schedulers and the file origin read the `Date` header of each scheduler's `/healthz`, which every release sends. Client certificates and join tokens expire by the median of those clocks and the local one. A sample advances with the monotonic clock, so it outlasts its scheduler's outage. The latest time of any scheduler, or the latest that the local clock has shown, would let one fast clock lock every client out, the second even after its correction.

**Cost.** One TLS handshake with each scheduler address every 5 s, from each scheduler and origin.

**What remains.** A server that has read fewer than two other clocks since its start uses its own. With two clocks, a slow local one looks the same as a fast peer, which must not lock clients out.

**Tests.** `TestSchedulerWithASlowClockRefusesExpiredCredentials`, `TestHandshakeUsesTheMedianClock`, `TestOneWrongClockChangesNoLifetime`, `TestOnlySchedulersOfTheClusterSupplyOneClockEach`. `TestSlowClockWithoutAMajorityRefusesExpiredCredentials` is expected to fail.
