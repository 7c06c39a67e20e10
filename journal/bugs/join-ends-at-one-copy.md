# A join ended at one whole copy, and its parts were deleted

**Found by** an independent tester (a model) of command version 5.

**Symptom.** Two of three operators were dead while a chunk was in parts. The join ended at one whole copy, although each part had three. That holder failed while the origin was down. The retired parts were deleted after the retention, and reads gave `chunk_unavailable`.

**Cause.** The [join below the floor](join-stalls-below-its-floor.md) counted operators and not copies. The simulator's check did the same.

**Fix.** That join also needs as many whole copies as the floor, or one on every worker that is not dead. The parts' present copies are no measure, because their repair may be unfinished. The simulator checks both counts.

**Cost.** The parts stay while the remaining workers have no space for those copies.

**Test.** `TestJoinAtOneOperatorWaitsForItsFloorOfCopies`.
