# A recovery renumbered a visible change, so a valid base was refused

**Found by** an independent tester (a model) of histories.

**Symptom.** A job read a chunk in snapshot 9, and the schedulers lost their disks at once. After the recovery, `--based-on 9` exited with status 3, although nothing had changed those keys.

**Cause.** The archive had the decision and not the publication, which the recovery repeated with the epoch's first number.

**Fix.** From command version 5 on, each scheduler queues its gateways' updates from a publication on, until the archive has that record. The leader tells the followers by an extra barrier. `snapshot`, `change status`, `chunk explain` and the listings wait likewise, and a gateway's lag counts from the end of that wait. The state machine is unchanged.

**Cost.** Each change reaches gateways one write and one commit later. In the simulator, that is 0.1 s within one site, and 0.5 s for an edit on three sites. The figures of real runs precede this. An outage that begins at a publication delays all routing updates once, by up to 3.5 s with the default settings.

A scheduler that restarts during that outage cannot tell the publication's age, and repeats the delay for its own gateways. A `min_snapshot` that waits 3 s can then get the retryable `snapshot_behind`.

**Tried and failed.** A limit of 1.5 s was too short at a latency of 1 s, because the record can wait for an earlier write.

**What remains.** The queue is released after 1.75 heartbeat intervals, or a sixth of `grace_window` if that is less. So the refusal remains if the archive fails or is that slow between a change's two writes, and the schedulers lose their disks before it returns.

Two runs that publish at N and at N+1 leave the same archive, and the base N is valid in only one, so accepting it could overwrite unseen data. A longer wait would keep every later snapshot from the gateways, so the outage would end all leases. A number that the decision reserves has the same effect once it is reached.

**Tests.** `TestRecoveryKeepsTheBaseOfAnUnarchivedPublication`, `TestStalledArchiveHoldsAPublicationForLessThanTwoHeartbeats`, `TestGatewayLagsOnlyFromTheEndOfAHold`, `TestFollowerHoldsAPublicationUntilTheLeaderReportsItStored`, `TestArchiveAddsTwoWritesToABurstOfCorrections`. `TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage` is expected to fail.
