# A recovery and its invited workers waited for each other

**Found by** an independent tester (a model) of the core.

**Symptom.** After a reboot of all machines, invited workers with empty directories could not join, and the recovery waited for their majority.

**Cause.** Each join committed its claim and waited for the archive, which a recovery refuses until it has heard the workers.

**Fix.** If that fails during a recovery, a scheduler with a leader admits a worker whose use of a valid invitation is already archived. A new name still waits.

**Cost.** As with a token, a recovery from an outdated archive admits a known name whose invitation only the lost records revoke.

**Tests.** `TestInvitedWorkerWithAnEmptyDiskRejoinsDuringARecovery`.
