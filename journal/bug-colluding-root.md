# Two operators could make an imported version unreadable

**Found by** an independent tester (a model) of the core.

**Symptom.** Two false votes set the root, with two replicas, or with three after a failover had lost the dissent. The honest holder was quarantined.

**Cause.** Two agreeing votes were enough.

**Fix.** A pending version's root needs the votes of its whole floor, and of three operators outside a migration. Otherwise the leader hashes the object. Every check of the contents now verifies the root too, so `status` reports a false one after a failed repair.

**Cost.** With fewer than three replicas, the leader reads each object that is imported without a root. A whole floor that colludes can still set one; a publisher prevents that by supplying it.

**Tests.** `TestOriginDecidesARootWithoutAgreement`.

**Open.** `TestColludingFloorSetsNoFalseRoot` is expected to fail. A root cannot be replaced once gateways rely on it, so a fix must hash each such object before visibility: 9 days for an import of 100 TB at 125 MB/s. It was not attempted.
