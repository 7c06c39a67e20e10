# A repeated import in a migration adopted nothing

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `dataset delete` or a restore, 0 of 24 chunks were adopted, and `status` said that adoption had finished.

**Cause.** A worker offered each file once.

**Fix.** During a migration it offers a file once for each version. A second link to the same bytes always fits, because it occupies no space.

**Cost.** Each adopting worker searches the catalog every 16 heartbeat intervals until the migration ends. Both links count toward the used bytes until the first is dropped, so a worker can appear above its capacity, and takes no download meanwhile.

**Tests.** `TestMigrationAdoptsForARepeatedImport`.
