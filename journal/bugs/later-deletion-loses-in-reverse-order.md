# A deletion of an empty range loses to an earlier put

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** An append and its deletion fail in an outage, and are rerun in reverse order. The deletion reports that the range has no chunk, and the put then publishes.

**Cause.** A deletion that finds no chunk makes no change, so it outdates no addition.

**Fix.** The state stores the ranges and the beginning of its first run. A chunk that was never submitted, and whose command began earlier, is refused. An import does not skip it, because the deletion reported a failure.

**Cost.** One record for each such deletion. A mistyped range refuses the puts that are in progress there.

**Test.** `TestDeletionOfAnEmptyRangeOutdatesAnEarlierAddition`.
