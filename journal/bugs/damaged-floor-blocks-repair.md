# A damaged floor kept a new leader from replacing a missing checkpoint

**Found by** an independent tester (a model) of the archive's fixes.

**Symptom.** With the newest floor damaged and the checkpoint missing, a new leader repaired neither, and refused every change.

**Cause.** Without a floor, the last segment that is found may be a kept seal, or a delayed write into a collected slot. Only its checkpoint was taken as proof that no collection had passed it.

**Fix.** Two more objects prove that, because a collection would have deleted them first: the last predecessor that is no seal, and the head's own entry in `heads/` unless it is a seal.

**Cost.** Up to three reads, only beside a damaged floor.

**Tests.** `TestNewLeaderRepairsAMissingCheckpointBesideADamagedFloor`, `TestDamagedFloorLetsNoCollectedSegmentPassForTheHead`.
