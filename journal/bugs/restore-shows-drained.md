# After a restore, a chunk's only holders appeared drained

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An operator's script switched them off.

**Cause.** A backup has no replica records, and "drained" meant a count of zero.

**Fix.** A draining worker counts at least one replica until its inventory is recorded. That also corrects older clients, which a new field would not.

**Cost.** A drained worker that restarts appears as draining for a moment.

**Tests.** `TestWorkerIsNotDrainedBeforeItsInventory`.
