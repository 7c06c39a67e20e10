# The drain of a retired copy waited for the migration

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** Two workers of one operator adopted the same file, and its chunk lacked its floor. `worker leave` of the second did not return until `migration finish`.

**Cause.** The second copy adds no operator, and so stays retired. A migration keeps it until the chunk has its floor, but allowed the downloads only for a confirmed copy on a draining worker.

**Fix.** A retired copy on a draining worker allows them too.

**Cost.** Up to a floor of downloads for each such chunk.

**Test.** `TestDrainOfARetiredCopyOfARepeatedOperatorEndsDuringAMigration`.
