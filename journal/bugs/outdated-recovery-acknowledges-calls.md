# A recovery from an outdated archive acknowledged calls, and served backups

**Found by** independent testers (models) of the known issues and of the operator's tools.

**Symptom.** An append, a revocation and a pause exited 0, and the remedy of putting the archive back discarded them. A periodic `backup` replaced the file that had the lost changes, also after `recover`.

**Cause.** The check for a rollback passed until a witness had reported, and urgent calls and `backup` skipped it. An accepted rollback recorded no lost history.

**Fix.** Until the fence's timeout has followed the workers' majority, the leader commits only urgent effects, acknowledges none, and serves no backup. Accepting a rollback seals again with the catalog's last number from before the first recovery, which the seals carry. If v0.4.0 wrote that seal, every earlier number counts as lost.

An archive without workers waits only for that timeout, so one that was rolled back to before the first worker can still acknowledge calls while every node is down. Waiting for a worker there left a new cluster without commands after a reboot.

**Cost.** After a recovery, commands wait three heartbeat intervals longer. An accepted rollback cancels the pending changes.

**Tests.** `TestRecoveryWithoutWorkersAcknowledgesAfterOneTimeout`, `TestRecoveryAcknowledgesNothingBeforeItHasHeardTheNodes`, `TestAcceptedRollbackProtectsItsBackupAndRefusesItsBases`.
