# `dev` failed to start just after a killed run

- **Found by:** CI, in `TestReopeningLosesNothing`.
- **Symptom:** After SIGKILL, an immediate `dev` on the same directory exited, because a scheduler's data directory was locked.
- **Cause:** The kernel kills the nodes when their parent exits, so the cluster's lock is released before theirs.
- **Fix:** A local cluster waits until no data directory is locked, before it reclaims ports or starts nodes.
- **Cost:** A node that is still running delays the start, and an interrupt, by 5 s. A first version failed the start then, which an independent tester (a model) of the fix found.
- **Tests:** `TestReopenWaitsForTheNodesOfAKilledRun` and `TestReopenToleratesAWorkerThatWasStartedManually`.
