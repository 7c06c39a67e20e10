# A repeated fill returned while the gateways served the lost history

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `restore --wait=false` or a timeout, the same command exited 0 at once, and queries gave the lost rows for 7 s.

**Cause.** The command waited for the gateways only if its own call had replaced the cluster.

**Fix.** The command and `Client.Restore` wait after every restore. The leader knows whether a lost history is still served.

**Cost.** Up to two further status calls.

**Tests.** `TestRepeatedFillWaitsForTheGateways`.
