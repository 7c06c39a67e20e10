# `recover` cancelled acknowledged changes after the intact archive had returned

**Found by** independent testers (models) of the operator's tools and of the core.

**Symptom.** Schedulers rebooted while they refused an outdated archive. With the intact one back, `status` asked for `recover` because it had "0 of 4" workers. That command cancelled the pending changes and declared valid bases lost, and mentioned neither. `snapshot` meanwhile gave numbers that the next recovery issued again.

**Cause.** A waiver beside any node's later epoch counted as an accepted loss. But workers store the epoch of a recovery that never ends, and one worker can claim any. The file `last-epoch` hides this only where the credentials' directory is writable and survives.

**Fix.** A loss is accepted only where `status` has named one, and `recover` then says so. A worker's epoch shows no loss: after a waiver the next seal merely exceeds it, and the workers' sequences and proofs then count as always. That seal forgets the waiver, so it needs over a third of the workers that were heard. A gateway's epoch does show a publication, and so a rollback. `snapshot` waits until the nodes have been heard, as changes do.

**Cost.** Workers of v0.4.0 from a lost later epoch need two `recover`, if no gateway runs: one admits them, and one accepts the loss that they then reveal.

**Tests.** `TestEpochOfARefusedRecoveryIsNoLostHistory`, `TestEpochOfOneWorkerNeitherCostsChangesNorUndoesAWaiver`, `TestEpochOfAGatewayRevealsARollback`, `TestReturnOfTheIntactArchiveLosesNothingAfterTwoRefusedRecoveries`.
