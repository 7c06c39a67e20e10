# A recovery or a rewind forgot extended leases

**Found by** an independent tester (a model) of the fence, by reading. The core's harness showed both.

**Symptoms.** In both, a rewound leader that cannot read the archive renewed gateways' leases without a published change.

- Most workers were revoked in an outage of the archive. A recovery counted them as having left the epoch, or had a roster without them. Their extended leases still proved a leader from before the revocation.
- The schedulers were rewound to before an outage, and published without the absent majority. Its leases proved a second rewind to the same state.

**Cause.** Only the placement state knew of extended leases. A recovery and a rewind both discard that.

**Fix.** Before the first extended lease, the leader commits a record that names the roster. Any archived revocation or removal follows it, and a recovery waits until half of those names have stored its epoch, or for one retention, which outlasts the leases. The record is also part of the holders' position, so they do not vote for a leader from before it. The leader clears the names once the archive answers, and half of the committee has no such lease.

**Cost.** Two records for each outage. A recovery waits for that retention, or for `recover`, if most of those workers were revoked or lost within `grace_window` of the outage.

**What remains.** The schedulers are rewound to before the outage, publish without the absent majority, and are then set to a later snapshot of the abandoned branch, within `grace_window` and in another outage. The publishing leader sees what it would see if that majority had stopped without any outage. So only a wait of `grace_window` after every loss of half of the committee avoids it, which was [rejected](archive-outage-ends-leases.md).

**Tried and failed.** The leader assumed that each silent member had a lease of `grace_window`. The test then passed, and seven others failed, among them `TestPublicationWaitsForTheCommitteeAtMostOneLease` and `TestPublicationWaitsForNoWorkerThatLeftBeforeTheOutage`. Every loss of most of the committee stopped corrections for ten minutes, which is the regression that the extended leases first had. It was undone.

The other leader cannot refuse instead: it and the majority are in the same state as after a pause of the schedulers in that outage, which must end no lease. Nor can the outage leave a trace for the publishing leader, because the archive takes no write, and the workers that it hears have lost their proofs or never had them.

**Tests.** `TestRecoveryWaitsForRevokedWorkersWithExtendedLeases`, `TestRecoveryWaitsForNoRevokedWorkerAfterTheExtendedLeases`, `TestExtendedLeasesProveNoLeaderFromBeforeTheirOutage`. `TestExtendedLeasesProveNoLeaderOfAnAbandonedBranch` shows what remains.
