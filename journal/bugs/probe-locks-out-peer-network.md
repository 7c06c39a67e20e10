# With addresses for peers, one crash locked out every node and client

**Found by** an independent tester (a model) of the schedulers' addresses.

**Symptom.** A rolling restart moved the advertised addresses to a network that only the schedulers reach. Two schedulers were later replaced with new addresses in it. When the third crashed, no node or client used the other two. A regression of the [probe](client-follows-copy-at-former-address.md).

**Cause.** A list learns only an announcement that contains the dialed address, so it kept the last one with a public address. The probe compared with that outdated list.

**Fix.** The list also stores the last announcement that lacked the dialed address (`indirect` in `schedulers.json`, which v0.4.0 ignores). It comes from a current address or from one that passed the probe. The probe accepts an overlap with it, and it is never dialed.

**Open.** A client or node that heard none of those announcements is still locked out while the one scheduler that it knows is down: it was idle, or ran v0.4.0 and is upgraded during that outage. One contact with that scheduler ends this. Rejected without a build: accepting a scheduler that announces no configured address. A copy behind a proxy at a former address announces the same, and would acknowledge the source's changes. `TestIdleClientUsesFallbackAddressesAfterReplacementsInAPeerNetwork`.

**Tests.** `TestFallbackAddressesSurviveReplacementsInAPeerNetwork`, `TestLaterAnnouncementReplacesAnIndirectOne`, `TestRepeatedAnnouncementsAreNotStored`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
