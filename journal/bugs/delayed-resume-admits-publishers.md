# A `resume deletions` during a restore could admit publishers

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** With workers of 673dc45, the command, sent in step 3, took effect after the restore, and so counted as step 5.

**Cause.** Administrators' calls wait for the vote on revocations, which can end in the same cycle as the restore.

**Fix.** The restore ends only after the delayed settings calls have returned.

**Cost.** The restore takes as much longer as those calls, usually one cycle.

**Test.** `TestRestoreEndsAfterADelayedSettingsCall`.
