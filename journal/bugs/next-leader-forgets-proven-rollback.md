# The next leader forgot a proven rollback

**Found by** an independent tester (a model) of the fixes to recoveries, by reading.

**Symptom.** One worker proved to a recovery that the archive was rolled back, and stopped. After an election, a restart or a reboot, the recovery ended without an administrator.

**Cause.** Only a later seal stored the evidence.

**Fix.** From command version 5 on, the leader commits it as a record, which the archive gets too. Another seal would have done the same, but would have raised the workers' epoch above that of the archive that is put back.

**Limit.** The sequences of workers without proofs, and the epoch of another recovery, are not recorded.

**Test.** `TestProvenRollbackOutlastsItsWitnessAndItsLeader`.
