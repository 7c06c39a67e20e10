# A fill published chunks without a copy after a reboot, or under origin_budget

**Found by** an independent tester (a model) of the operator's tools. One of the core read the same cause for decided changes.

**Symptom.** `restore` exited 0 with three of four chunks on no worker, when `origin_budget` left gaps between the downloads. After a reboot during a fill, the first snapshot came while no worker ran, and listed no replica.

**Cause.** The wait took a few seconds without an assignment for a lack of disk space, and a time without progress for a lost origin. Only the first epoch of a fill waited for a worker.

**Fix.** Both guesses are removed. After an accepted loss, only a copy, a missing object, the workers' recorded lack of space or `chunksched recover` ends the wait for a chunk that no worker has, and `status` names that command. Every epoch of a fill waits for a worker. The wait for floors ends only at its deadline.

**Cost.** A fill with paused downloads or without its origin needs `recover`. One onto full disks first waits for a quarter of `grace_window`. [No lease is renewed](fill-renews-outdated-leases.md) during a fill, so queries fail if the downloads outlast `grace_window`. A floor that no worker can complete delays the first snapshot by a quarter of `grace_window`.

**Tests.** `TestRebootDuringAFillWaitsForWorkersAndTheirCopies`, `TestOneWaiverEndsAFillWithoutAnyWorker`, `TestFillWaitsForAFirstCopyThatIsNotAssigned`, `TestRecoveryWaitsForADecidedCorrectionThatIsNotAssigned`, `TestFillEndsAtTheDeadlineIfNoWorkerHasSpace`, `TestFillDownloadsThePartsOfASplitChunk`. `TestFillWaitsForDownloadsWhileTheyProgress` required the publication of a stalled chunk, and now forbids it.
