# One wrong clock changes a lifetime at a renewal

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A scheduler that was 20 hours ahead renewed credentials with `--ttl 30s`, which then outlasted it. A slow one shortened them.

**Cause.** Expiry used the median clock, and signing the local one.

**Fix.** Joins, renewals and a scheduler's own certificate use the median. `token create --ttl` reads the schedulers' clocks, for a token and for a client's credentials, and takes their median if a majority answers. `init` has no `--ttl`, and no scheduler runs yet.

**Tests.** `TestCertificatesAreIssuedByTheMedianClock`, `TestTokenCreatedWithASlowClockLastsItsLifetime`, `TestClusterTimeNeedsAMajorityOfSchedulers`.

**Cost.** The CA can still stay offline. The command then waits for up to 3 s, and uses the local clock, since no other source of time exists there.

**Side effect.** The first clock polls are now faster. `TestFileOriginRefusesTheFirstReadOfARevokedName` counted them as polls of the revoked names, so it read too early and failed. It now counts only `FindRevoked` calls; its assertions are unchanged.
