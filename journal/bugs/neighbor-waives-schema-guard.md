# Corrections dropped a table or column without a flag

**Found by** independent testers (models) of publishing and of the known issues.

**Symptom.** Three corrections exited 0 and removed a whole table. A changed type was also published if a distant pending chunk had it, if the neighbor's object was missing, or if the manifest had another file's `schema_hash`. A column of only nulls was refused.

**Cause.** A match with any reference sufficed, an unreadable reference was skipped, and a stated hash was believed.

**Fix.** An addition must keep the tables, columns and types of every chunk that it replaces. A pending chunk is a reference only as the predecessor, or if it adjoins. `Apply` still accepts a hash that matches any former reference, so the resolver drops a hash that fails the new rule, and the leader verifies the others. An unreadable reference counts by its stored hash, or else fails the change.

**Cost.** A correction that adopts a neighbor's type needs `--allow-schema-change`. The rule holds while an upgraded scheduler leads.

**Failed attempt.** NULL matched any type, and the nearest chunks with a type decided for it. Another tester then published INT64 beside DOUBLE through one chunk of nulls, and filters on that column failed. DuckDB, pyarrow and polars also fail on a range whose first file has the type NULL, which no change of the guard or the scan prevents. So such a column is refused again. With DuckDB 1.5.1, pyarrow 25 and polars 1.44, two files read well in the order STRING, NULL, and all three fail in the order NULL, STRING. Any chunk is the first of some range, so no rule can accept these bytes and keep those readers working. Only other bytes can, which the writer's schema gives. The refusal names that remedy.

**Rejected.** A rule in one direction, by which an addition's NULL matches any type, and a reference's NULL stands for the nearest type beyond it, would keep two real types apart. But the examples for DuckDB and pyarrow would then refuse every range with that chunk and another one, so one error of the publisher would become an error of every reader. A first import would also depend on which file is checked first. `chunk put` could write the neighbor's type into the footer, but the published bytes would then depend on the dataset, and an import cannot do it.

**Tests.** `TestNeighborDoesNotLetACorrectionDropAColumnOrTable`, `TestImportCannotDropAColumnThatItsNeighborLacks`, `TestDistantPendingChunkIsNoSchemaReference`, `TestNeitherAStatedHashNorAMissingObjectWaivesTheSchemaGuard`, `TestChunkOfNullsDoesNotConnectTwoTypes`. `TestColumnOfNullsIsNoSchemaChange` is expected to fail.
