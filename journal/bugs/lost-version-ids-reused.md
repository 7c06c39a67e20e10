# Two old disks reused version IDs while no gateway reported

**Found by** an independent tester (a model) of the consensus fixes.

**Symptom.** A new chunk took a lost version's ID, and workers with the lost copy never completed their start. A late gateway revealed the loss only by its checksum. That failed for a released gateway, after a restart of the schedulers, and for good once a scheduler had seen any divergence. With disks from before the upgrade, the leader did not wait for gateways at all.

**Cause.** The counters continued from the old disks.

**Fix.** Commits can be lost only if two members started without a confirmed mark. The first leader after an outage then skips numbers and IDs to the wall clock's counter, as a restore does, but keeps the epoch and the history. The state records the skipped range, so a gateway's number in it proves the loss at any later time. Workers with such a number keep their assignment while the loss is checked. The checksums remain for a reverted machine, and a divergence excuses only those from before its end.

Waiting for every gateway was rejected: one retired gateway would stop publication, and a restarted one is no witness.

**Cost.** Numbers and IDs have 12 digits after a power loss of two schedulers.

**Limit.** The counter advances by 500 a second. A second loss within seven minutes of a skip and an import of 200,000 chunks could reach that import's IDs.

**Tests.** `TestNoVersionIDIsReusedWhileTheOnlyWitnessIsAbsent`, `TestOldSchedulerDisksReuseNoVersionIDWithoutAWitness`, `TestSkippedNumbersDoNotHideALostRestore`, `TestDivergenceExcusesOnlyTheSnapshotsBeforeItsEnd`, `TestCommitsMayBeLostOnlyAfterTwoUnprovenStarts`.
