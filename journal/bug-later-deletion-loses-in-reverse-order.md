# A deletion of an empty range loses to an earlier put

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** An append and its deletion fail in an outage, and are rerun in reverse order. The deletion reports that the range has no chunk, and the put then publishes.

**Cause.** A deletion that finds no chunk makes no change, so it outdates no addition.

**Open.** A fix needs a stored index of deleted ranges that have no change ID.

**Test.** `TestDeletionOfAnEmptyRangeOutdatesAnEarlierAddition`.
