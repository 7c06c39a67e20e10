# A gateway of v0.3.0 that was cut off during the upgrade served replaced rows

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** It answered with the replaced rows and status 200, three grace windows after a correction.

**Cause.** That release has no lease, and the manual upgraded gateways after the schedulers.

**Fix.** The manual upgrades them first, so none runs beside a scheduler that promises the bound. The fault is wholly in the released binary, and remains if one is left running. Refusing its stream would cut it off for good, and a worker cannot tell whether a copy that it is asked for was replaced or moved.

**Tests.** `TestRollingUpgradeFromTheLastRelease` and `TestRollingUpgradeFromCommandVersion4` take that order under queries and corrections. `TestReleasedGatewayHasALease` shows the fault, and is expected to fail.
