# Resuming deletions during a restore admitted a revoked publisher

**Found by** an independent tester (a model) of restores.

**Symptom.** Nodes of 673dc45 report no revocations. After `resume deletions` during the restore, `status` gave no warning, and a publisher revoked after the backup deleted a chunk.

**Cause.** A resume that preceded the warning counted as its confirmation.

**Fix.** Only a command that sets `pause_deletions=false` after the end of the restore confirms, whether or not it changes the setting. Pausing deletions again would have prolonged the failed reads of a full fleet.

**Cost.** In that case the operator runs `resume deletions` twice.

**Test.** `TestResumeDuringARestoreConfirmsNoRevocations`.
