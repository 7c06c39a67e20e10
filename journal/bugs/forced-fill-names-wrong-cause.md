# A forced fill named the wrong cause of its wait

**Found by** an independent tester (a model) of the fixes of copies.

**Symptom.** `restore --force` of another cluster's backup did not return while the replaced cluster's gateway ran, and said that it needed a worker.

**Cause.** The message predates the wait for a refused gateway.

**Fix.** It names both remedies. The wait stays, because that gateway still serves the replaced cluster's rows, so an exit status of 0 would be wrong. A script that empties the nodes afterwards needs `--wait=false`.

The wait also outlasted that gateway's lease, after which it serves nothing. Its Hello now says that it is stale, which ends the wait. A gateway of v0.4.0 does not say so.

**Tests.** `TestForcedRestoreNamesTheGatewayThatItWaitsFor`, `TestForcedRestoreEndsWithTheLeaseOfAReplacedGateway`, `TestFillWaitsForARefusedGatewayOnlyWhileItHasALease`.
