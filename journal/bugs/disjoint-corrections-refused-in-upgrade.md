# Under a leader of 673dc45, a change of other keys refused a correction

**Found by** an independent tester (a model) of publishing.

**Symptom.** Of 30 corrections of disjoint ranges, six at a time, 21 were refused, and so were their reruns.

**Cause.** A dry run lists no ranges, which the client took as all keys.

**Fix.** The client then uses the keys of its additions and replaced ranges.

**Test.** `TestPreviewWithoutRangesHasTheKeysOfItsCommand`.
