# Lost commits made every gateway unready

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** 25 s after publication had stopped, all gateways failed `/readyz`.

**Cause.** Workers still got heartbeats, so each gateway concluded that it alone was cut off.

**Fix.** Workers are told the same as during a restore, in which gateways get no snapshot either.

**Cost.** None.

**Test.** `TestWorkersLearnThatGatewaysGetNoSnapshotAfterALoss`.
