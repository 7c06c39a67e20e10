# Open: a drain waits for the end of a migration

**Found by** an independent tester (a model) of the planner, as a lead that a developer (a model) reproduced in a planner test.

**Symptom.** A draining worker keeps its adopted copies of an incomplete import until `migration finish`.

**Cause.** A migration gives imports replicas only by adoption, and pauses deletions, as docs/migration.md states. No fix was tried: a download could duplicate a file that a worker has yet to report, and the paused deletions would still block the drain.

**Tests.** `TestDrainReplacesAnAdoptedCopyDuringAMigration` is expected to fail. `TestDrainEndsAfterAMigration` shows that the drain ends afterwards.
