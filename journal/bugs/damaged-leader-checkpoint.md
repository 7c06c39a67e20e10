# A replacement could not catch up while the leader's checkpoint was damaged

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** The leader reported a CRC mismatch for ever, and the replacement stayed recovering.

**Cause.** Nothing replaced a checkpoint before the log had grown enough.

**Fix.** A checkpoint that fails to open is written again from memory. If that fails too, the leader transfers leadership.

**Cost.** None.

**Tests.** `TestReplacementCatchesUpWhileTheLeadersCheckpointIsDamaged`.
