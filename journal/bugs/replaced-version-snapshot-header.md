# A replaced version's bytes carried the newest snapshot number

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** A job downloaded a listed URL after a correction, passed the answer's `Chunksched-Snapshot` as its base, and overwrote the correction. As `since`, the number hid it.

**Cause.** The header always named the gateway's pinned snapshot.

**Fix.** A replaced or deleted version's answer names the snapshot before its replacement, also for tables, ranges, HEAD and 304. `Chunksched-Newest-Snapshot` then has the gateway's own, by which leases and monotonicity can still be checked.

**Cost.** At such a URL, the header can be below `min_snapshot`.

**Tests.** `TestReplacedVersionNamesASnapshotInWhichItWasCurrent`, and the rule "current version" of `TestPromisesHoldUnderFaults`.
