# A chained revert undid another author's deletion

**Found by** an independent tester (a model) of the clients.

**Symptom.** Between two changes that were reverted with `--after`, another job had deleted a range whose keys were partly empty. The revert restored rows there. Conversely, a change of nine separate chunks caused a conflict on keys that it never touched.

**Cause.** The revert took a status's `ranges` for the stamped keys. They cover only added and removed chunks, in at most eight ranges.

**Fix.** From command version 5, each entry of the history has exactly the keys that its change stamped. An older entry counts as having stamped every key. The revert is also refused if the history may have discarded an unchanged request in between.

**Cost.** About 40 bytes for each entry, and more for a scattered change. A chained revert across any other change of its dataset from before command version 5 needs the base of a read.

**Tests.** `TestChainedRevertChecksExactlyTheStampedKeys`, `TestChainedRevertIsRefusedIfTheHistoryLacksStampedKeys`.
