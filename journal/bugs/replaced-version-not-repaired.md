# A replaced version was never repaired

**Found by** an earlier review, and reproduced by an independent tester (a model) of the known limits.

**Symptom.** With its three holders paused, every read of a listed URL failed for 150 s.

**Cause.** Only pending and visible versions could be assigned.

**Fix.** From command version 3, a replaced version without an alive holder gets one copy, which is retired on completion. It has the priority of a repair, or the highest if gateways read it. The URL is now read after 7 s.

Later, [only a version that is read](unread-replaced-copies-fill-disks.md) kept this repair.

**Cost.** One download for each such version, which stays on disk for a retention. It needs the origin's object.

**Tests.** `TestReplacedVersionWithoutAResponsiveHolderGetsOneCopy`, `TestMassFailureRepairsAReplacedVersionOnlyIfItIsRead`, `TestRepairOfAReplacedVersionEndsWithItsNeed`.
