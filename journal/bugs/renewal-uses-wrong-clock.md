# One wrong clock changes a lifetime at a renewal

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A scheduler that was 20 hours ahead renewed credentials with `--ttl 30s`, which then outlasted it. A slow one shortened them.

**Cause.** Expiry used the median clock, and signing the local one.

**Fix.** Joins, renewals and a scheduler's own certificate use the median. `token create --ttl` reads the schedulers' clocks, for a token and for a client's credentials, and takes their median if two answer. `init` has no `--ttl`, and no scheduler runs yet.

**Tests.** `TestCertificatesAreIssuedByTheMedianClock`, `TestTokenCreatedWithASlowClockLastsItsLifetime`, `TestClusterTimeNeedsAMajorityOfSchedulers`.

**Cost.** The CA can still stay offline. The command then waits for up to 3 s, and uses the local clock, since no other source of time exists there.

**A regression of that fix,** found by an independent tester (a model) of the operator's tools. The majority was one of the addresses. With one address, as for a proxy, one scheduler's clock decided: credentials with `--ttl 3s` lasted 20 h. Two different schedulers must now answer. `TestOneSchedulerBehindAllAddressesDecidesNoClusterTime` shows it. `TestTokenCreatedWithASlowClockLastsItsLifetime` had relied on one address, and now has two. `TestLifetimeOfClientCredentialsStartsByTheSchedulersClocks` covers the command for a publisher and an administrator.

**One address.** Two clocks that differ do not show which is wrong, so the local one decided. A scheduler that has read both peers' clocks now announces their median with its own, in a further header. `TestSlowLocalClockWithOneAddressDecidesNoClusterTime` and `TestWrongSchedulerAtTheOnlyAddressAnnouncesTheMedian` show it. The local clock still decides if that scheduler has not reached both peers since its start.

**Side effect.** The first clock polls are now faster. `TestFileOriginRefusesTheFirstReadOfARevokedName` counted them as polls of the revoked names, so it read too early and failed. It now counts only `FindRevoked` calls; its assertions are unchanged.
