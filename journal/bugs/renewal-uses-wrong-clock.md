# One wrong clock changes a lifetime at a renewal

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A scheduler that was 20 hours ahead renewed credentials with `--ttl 30s`, which then outlasted it. A slow one shortened them.

**Cause.** Expiry used the median clock, and signing the local one.

**Fix.** Joins, renewals and a scheduler's own certificate use the median. `init` and `token create` ask no scheduler for the time, and keep the local clock.

**Test.** `TestCertificatesAreIssuedByTheMedianClock`.

**Open.** `TestTokenCreatedWithASlowClockLastsItsLifetime` is expected to fail. `token create` is documented to contact no node, so that the CA can stay offline, and no other source of time exists there. Asking the schedulers would fix only the runs that reach two of them, and was not attempted. `init` has no `--ttl`, and no scheduler runs yet.

**Side effect.** The first clock polls are now faster. `TestFileOriginRefusesTheFirstReadOfARevokedName` counted them as polls of the revoked names, so it read too early and failed. It now counts only `FindRevoked` calls; its assertions are unchanged.
