# During an upgrade, an earlier put fills a range after a deletion that found no chunk

**Found by** a developer (a model), with a tester's script.

**Symptom.** A put or import fails in an outage. A deletion of its range finds no chunk, and exits 1. The rerun fills the range.

**Cause.** Below command version 3, such a deletion changes no state, so neither the client nor the leader can see it.

**Open.** Recording it would change the result of a released command.

**Test.** `TestEmptyDeletionOutdatesAnEarlierAdditionBelowCommandVersion3` is expected to fail.
