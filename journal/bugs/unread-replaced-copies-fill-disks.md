# Copies of a deleted dataset took the space of an unavailable chunk

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** After a pause of a deleted dataset's holders, the only free worker held that dataset. A visible chunk whose holders were then paused stayed unreadable.

**Cause.** Since 392f86c, every replaced version without an alive holder got a copy, which could take the last free byte and stayed for a retention.

**Fix.** A replaced version is copied only while gateways report reads of it. A download that has begun continues. A reserve of space was rejected, because no size of it is enough for every later failure.

**Cost.** The first reader waits for the download. A replaced version that is read still competes for space with unavailable visible ones.

**Tests.** `TestUnreadReplacedVersionLeavesTheSpaceToVisibleOnes`, `TestReplacedVersionWithoutAResponsiveHolderGetsOneCopy`.
