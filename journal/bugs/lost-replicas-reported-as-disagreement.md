# Lost replicas failed engine queries as disagreements

- **Found by:** the open-loop audit `restarts` with agreement, in CI.
- **Symptom:** Just after two of a chunk's three holders had lost their disks, an engine query got 502 `no_agreement`, which clients do not retry.
- **Cause:** A gateway treated too few listed operators as permanent, even while the chunk awaited its repair.
- **Fix:** Below the floor, that gives 503 `chunk_unavailable`, as [unreachable replicas](outage-reported-as-disagreement.md) do.
- **Test:** `TestLostReplicasAreNoDisagreement`.
