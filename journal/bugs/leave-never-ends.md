# `worker leave` never ended on an unreachable or a read-only worker

**Found by** independent testers (models) of placement and of the core.

**Symptom.** `node list` showed the worker as drained, and the command still waited.

**Cause.** The worker had a stricter rule than the schedulers. It needed an inventory, which a dead worker cannot give, and the end of deletions, which a read-only disk cannot reach.

**Fix.** The worker uses the schedulers' rule.

**Cost.** Files can remain on the disk after the command.

**Tests.** `TestLeaveEndsWhenTheSchedulersCountNoReplica`.

**Regression**, found by an independent tester (a model) of these fixes. The schedulers then limited their rule to clusters without a recovery, and the worker's copy of it stayed. An unreachable worker that had missed a recovery was called safe to switch off with a chunk's only copy. Both now call one function. After a recovery, the leave of an unreachable worker therefore waits until it is reached. Test: `TestLeaveAfterARecoveryWaitsForTheInventory`.
