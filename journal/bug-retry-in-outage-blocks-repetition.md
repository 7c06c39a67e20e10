# A retry in an outage blocks the repetition of a discarded change

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A discarded correction is retried before the restore, and leaves a marker. After the repetition of the change that it corrected, it is refused as outdated.

**Cause.** A beginning moves after the repeated changes only if it is first recorded after `resume deletions`.

**Open.** Moving it before then would also let a stalled command replace an administrator's new correction, which turns a refusal into a loss.

**Test.** `TestDiscardedChangeCanBeRepeatedAfterARetryInTheOutage`.
