# An import with a marker from the future skipped its correction

**Found by** an independent tester (a model) of publishing.

**Symptom.** An import failed in an outage, and the publisher's clock was set back. The rerun kept the old chunk, and exited 0.

**Cause.** Such a marker precedes every change, and the schedulers took that order as certain.

**Fix.** A beginning that wall clocks have moved before every change permits no skip, so the import is refused.

**Cost.** An import that began before the cluster's first change and its leader's start is also refused instead of skipping.

**Test.** `TestImportThatPrecedesEveryChangeSkipsNoChunk`.
