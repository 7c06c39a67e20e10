# After an upgrade, gateways refused snapshots that precede a recreation

**Found by** an independent tester (a model) of the fixes of copies, who saw it once.

**Symptom.** `snapshot=N` gave `unknown_dataset` for a dataset that was deleted and created again under v0.4.0, as that release does.

**Cause.** Gateways kept the dataset's entry from a scheduler of v0.4.0, which has no former key fields. No checksum covers those.

**Fix.** The commit that raises the command version sends those entries again. A gateway that is upgraded only after that, against the manual's order, keeps the refusal for those snapshots.

**Test.** `TestRaiseSendsTheFormerKeyFieldsThatAReleasedSchedulerOmitted`.
