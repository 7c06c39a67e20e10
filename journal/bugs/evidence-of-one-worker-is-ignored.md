# What a few workers knew of a lost history was ignored

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A rollback that two of six workers knew of was served without a warning. `vouch` and `recover` on old disks served a replaced version, although every worker had stored a later sequence. After a backup had filled a cluster, a revoked worker was accepted beside nodes that knew of the revocation.

**Cause.** Volunteers are not trusted, so a claim counted only from over a third of them, and only during a recovery. Nodes returned no revocations.

**Fix.** Heartbeats carry a proof: the epoch's first number, the archived sequence and a hash of the revocations, with an HMAC under a key derived from the CA's. A worker stores the highest, and returns it with its revoked names when it connects. One proof of records that the leader lacks stops a recovery, or starts one, unless their loss was accepted. The leader repeats proven revocations, and after a fill it registers no worker and accepts no change for three heartbeat intervals, so that those arrive first.

A rollback of which no reachable disk or node knows cannot be noticed until one returns. A list of over 2,048 names is not returned.

**Late evidence.** The first fix compared only with the unfinished recovery, so a node that returned after its end was ignored. From command version 5 on, the catalog keeps the last sequence of each epoch. A worker's proof or a gateway's report beyond it starts another recovery, whose seal stores the finding until `recover` accepts the loss. That acceptance also declares the numbers since the rollback lost, because a lost range has one end. Such a worker gets no newer proof meanwhile. Gateways that have the rolled-back catalog serve it until their leases end.

**Cost.** About 50 bytes in each heartbeat of a worker, and its revoked names in each handshake. About 35 bytes of the catalog for each recovery. A fill takes three heartbeat intervals longer.

**Tests.** `TestOneWorkerProvesARollbackUntilItsLossIsAccepted`, `TestProofThatFollowsTheEndOfARecoveryRevealsItsRollback`, `TestLateEvidenceStopsChangesUntilItsLossIsAccepted`, `TestWorkerKeepsItsProofOfARollback`, `TestForgedProofHasNoEffect`, `TestOneWorkerStopsALeaderOnAnOldDiskDespiteAWaiver`, `TestRevokedWorkerIsNotRegisteredAfterAFill`, `TestFillKeepsTheRevocationsThatAWorkerKnows`.
