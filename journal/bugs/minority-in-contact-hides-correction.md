# A replaced version was served while a minority of the workers reached the schedulers

- **Found by:** a developer (a model), as the remainder of [an earlier fix](disconnected-worker-serves-replaced-version.md).
- **Symptom:** A gateway and most workers lost contact, and the other workers received a correction. The gateway served the replaced version without limit, marked stale.
- **Cause:** The gateway took that for an outage of the schedulers. It could not believe a minority's contact ages, because lying workers could then fail every read of an outage.
- **Fix:** From half a grace window after its last contact, the gateway sends a nonce and its snapshot number to each worker in turn. A worker in contact relays them. A scheduler with a recent commit signs them with the CA key if it has published a later change. Once the grace window has passed, fresh signatures count as a majority in contact does, so holders that cannot tell refuse. When they stop arriving, reads continue.
- **Cost:** One new call of `NodeService` and one new path of the worker. In a long outage, each of a gateway's rounds has 7 more requests, or 14 with 2,000 workers. In such a partition, the gateway is unready after the grace window, and cannot read an unreplaced chunk whose holders are all disconnected.
- **Regression:** [An append had that cost too](missed-append-ends-reads.md).
- **Test:** `TestMissedCorrectionIsRefusedWhileAMinorityOfWorkersIsInContact` on real processes, `TestOnlyAFreshProofOfAMissedChangeEndsReads`, `TestAnyOneRelayProvesIsolationUntilTheSchedulersStop`, `TestProofForAnEarlierSnapshotIsIgnored`.
