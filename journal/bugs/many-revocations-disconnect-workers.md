# About 63,500 revocations disconnected every node

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** With 64,000 revoked names of 64 characters, workers and gateways reconnected every second, for good.

**Cause.** An assignment and a snapshot's first page carry the whole list, and a node refused a message above 4 MiB.

**Fix.** A node accepts a scheduler's message of any size, as the schedulers do among themselves. Paging the list would change the protocol, and protect nothing: schedulers hold the CA key. A node also searches the sorted list, and no longer builds a map of it at each revocation.

**Cost.** None. Each revocation still sends the whole list, and nodes of earlier releases keep their limit.

**Tests.** `TestListOfRevokedNamesHasNoSizeLimit`.
