# One broken worker blocked a restore on full disks

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** The restore never ended, and `status` named no cause.

**Cause.** Its free space counted as enough, and its download as progress.

**Fix.** The fleet counts as full by the median free space of the workers that are not draining.

**Cost.** The restore first waits five times `repair_delay`.

**Tests.** `TestWorkerThatCannotDownloadDoesNotBlockARestoreOnFullDisks`.
