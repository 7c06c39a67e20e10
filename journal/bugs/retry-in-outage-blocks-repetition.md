# A retry in an outage blocks the repetition of a discarded change

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A discarded correction is retried before the restore, and leaves a marker. After the repetition of the change that it corrected, it is refused as outdated.

**Cause.** The repetition was dated by its commit, which followed the marker.

**Fix.** After an in-place restore, a repetition counts as of its first run, also before `resume deletions`.

**Open** on empty disks. The schedulers get the same requests if the other change is an administrator's new correction, which the rerun must not replace. They refuse in both cases: accepting would turn this refusal into the loss of that correction.

**Tests.** `TestRetryBeforeAnInPlaceRestoreFollowsARepeatedChange`. `TestDiscardedChangeCanBeRepeatedAfterARetryInTheOutage` is expected to fail.
