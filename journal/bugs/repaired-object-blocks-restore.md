# A restore was refused for a repaired object

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** `restore` said that the origin lacked an intact object.

**Cause.** It trusted the backup's verdict.

**Fix.** It hashes each object that was wrong at the time of the backup.

**Cost.** One read of each such object. The backup's warning lasts until the leader's next check.

**Tests.** `TestRestoreAcceptsAnObjectThatWasRepairedAfterTheBackup`.
