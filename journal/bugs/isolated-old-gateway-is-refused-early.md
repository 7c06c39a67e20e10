# Upgraded workers refuse an isolated gateway of v0.3.0 within `grace_window` (open)

**Found by** an independent tester (a model) of the fixes to fills.

**Symptom.** A gateway of v0.3.0 lost the schedulers while three workers still ran that release. After 9 s of a `grace_window` of 10 minutes, each chunk whose holders were all upgraded gave `stale_snapshot`.

**Cause.** [The refusal of marked reads](old-gateway-has-no-lease.md) assumed that the mark follows only `grace_window`. The gateway also sends it after three rounds in which at least two workers of v0.3.0 report contact with the schedulers.

**Why it is open.** The mark has no age of the snapshot. Its suffix `isolated` follows only a detected isolation that has lasted for `grace_window`, so an early mark equals that of an expired lease without a detection, which must be refused. A worker would have to prove from its own state that the snapshot was the newest within `grace_window`, which needs a history of numbers and their times. That was not tried. The refusal stays, because replaced rows without a limit were worse than this error. The manual's order, gateways first, avoids both.

**Tests.** `TestIsolatedReleasedGatewayIsServedWithinTheGraceWindow` is expected to fail.
