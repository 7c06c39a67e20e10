# Workers of v0.3.0 served a revoked operator

**Found by** an independent tester (a model) of the guards.

**Symptom.** A name that had used an invitation, and was not registered, could still read chunks from such workers after `node revoke --operator`.

**Cause.** That release knows only names, and the revocation added only those of registered workers.

**Fix.** While the fleet has such a worker, the leader revokes each name in the invitations of a revoked operator, 100 in each heartbeat interval. It does so from the state, which also covers earlier revocations and a failover. `Apply` is unchanged.

**Test.** `TestWorkerOfV030LearnsEveryNameOfARevokedOperator`.
