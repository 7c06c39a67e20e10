# An unchanged rerun printed a base that undid a revert

**Found by** an independent tester (a model) of publishing.

**Symptom.** A job appended, and corrected with the base that the append printed. After a revert of the correction, the job's rerun printed the current snapshot, and published the correction again.

**Cause.** The CLI recommended `Change.snapshot` as the next base.

**Fix.** It prints `--after ID`, and only if the change has stamped keys. A rerun that changes nothing stamps nothing, so its ID permits nothing. Another tester saw that advice after a repair, which stamps nothing either, and for a restore, whose ID `--after` refuses. The leader now marks both with `needs_base`, and the CLI advises a base.

**Cost.** Scripts that pass a printed snapshot as a base must pass the ID instead.

**Tests.** `TestAfterOfAnUnchangedRerunPermitsNothing`, `TestJobsThatFollowTheAdviceLoseNoUpdate`, `TestRerunOfARepairJoinsItsPendingChange`, `TestUndoingARestoreReturnsTheFormat`.
