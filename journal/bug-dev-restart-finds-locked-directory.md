# `dev` failed to start just after a killed run

- **Found by:** CI, in `TestReopeningLosesNothing`.
- **Symptom:** After SIGKILL, an immediate `dev` on the same directory exited, because a scheduler's data directory was locked.
- **Cause:** The kernel kills the nodes when their parent exits, so the cluster's lock is released before theirs.
- **Fix:** A local cluster waits until no data directory is locked, before it reclaims ports or starts nodes.
- **Cost:** A node that is still running is reported after 30 s, not at once.
- **Test:** `TestReopenWaitsForTheNodesOfAKilledRun`.
