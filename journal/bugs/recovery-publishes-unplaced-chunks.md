# A recovery or a fill published chunks that no worker had

**Found by** independent testers (models) of the issues on record, and of eased tests.

**Symptom.** After a backup had filled a new cluster, a ready gateway listed a chunk without a replica, and gave `chunk_unavailable` for one download. A recovery did the same with a decided correction whose holders had lost their disks.

**Cause.** The first snapshot waited only for inventories, and the planner assigned no download before it.

**Fix.** After the last inventory, the leader gives the planner each chunk that the first snapshot may show for the first time: the decided changes below their floor, and after an accepted loss every chunk without a holder. The snapshot waits for their floors. Gateways keep their former snapshot meanwhile. `Apply` is unchanged.

A chunk that was visible up to the recovery is not awaited. Its reads fail either way, and the wait would only use up the leases.

**Cost.** A fill returns only after those downloads, and changes and starting gateways wait with it. `chunksched recover` ends the wait.

**Regression**, found by an independent tester (a model) of this fix. A fill waited for whole floors while any download progressed, so one slow worker outlasted the gateways' leases, and queries of intact datasets failed. A chunk with one copy is now awaited for only a quarter of `grace_window`, which beside a serving gateway includes the wait for holders. `TestFloorsOfAFillOutlastNoGatewayLease` and `TestSlowWorkerHoldsNoFillForAReadableChunk` show it.

**Tried and failed.** The same deadline for a chunk without any copy brought the original bug back on real processes: the gateway listed a chunk without a replica. So a first copy is awaited while it progresses (`TestFillBesideAGatewayWaitsForAFirstCopyWhileItProgresses`).

**Leases during a fill** can end during that wait (`TestFirstDownloadOfAFillOutlastsNoGatewayLease`, an expected failure). [Two attempts to renew them](fill-renews-outdated-leases.md) gave wrong answers, and were undone.

## What remains, and why

A chunk whose object is missing is published as unavailable at once, and one for which no worker has space after a quarter of `grace_window`: that space comes only a retention after the first snapshot. A fill [waits for every other](fill-ends-its-wait-by-a-guess.md). A recovery without a loss publishes a decided change after a quarter of `grace_window`, because it cannot renew leases: another gateway may have shown that change, so a renewed one would serve replaced rows without a bound.

Two questions are separate: whether such a chunk must ever be listed, which has a proof, and when, which is a trade-off.

**Whether.** Assume that no worker has the chunk, and that the origin does not serve it for longer than `grace_window`. Take the last message that the former leader needs before a gateway shows a correction, be it the answer to a write of the decision, of a second record, or a worker's confirmation. In one history it arrives, and one gateway shows the correction and is then cut off. In the other it is lost. The archive and all other nodes are equal in both, so a recovery acts alike. Before the leases end, its first snapshot can:

| choice | broken promise |
| --- | --- |
| show the former version | that gateway's readers go back to replaced rows |
| omit the chunk | answers are silently partial |
| not come | one lost chunk ends every lease, and all queries of all datasets |
| list the correction without a holder | its reads fail explicitly, as after the crash of all replicas of any visible chunk |

The last is the state of the first history without any recovery. Archiving the publication before its announcement only moves that last message. Asking the gateways would settle it only if all answered, and the one that showed the correction may have crashed.

**When.** Any deadline before the end of the leases is safe. A longer wait helps only if the object returns or its download ends within it, and then replaces errors by the former rows for that time. It also stops all changes and gateway starts, and leaves less of each lease for the outage before the recovery, whose length no scheduler knows. A quarter of `grace_window` is a choice between those costs, not a bound. With the default settings, it leaves the leases three quarters.

**Tests.** `TestFillPublishesNoChunkWithoutAHolder`, `TestFillWaitsForTheFloorOfAChunkThatItDownloads`, `TestFillWaitsForDownloadsWhileTheyProgress`, `TestRecoveryDownloadsADecidedCorrectionBeforeItsFirstSnapshot`, `TestLostCorrectionDelaysARecoveryByAQuarterOfTheLeases`, `TestAdministratorEndsTheWaitForDownloads`, `TestEmptySchedulersDoNotPassForTheLostCluster`. `TestRecoveryPublishesNoCorrectionWithoutAHolder` shows what remains.
