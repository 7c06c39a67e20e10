# A leader of 673dc45 refused an import with an idempotency key

**Found by** an independent tester (a model) of publishing.

**Symptom.** An import of several chunks failed with a field of a newer release.

**Cause.** The client set `import_key` and `import_hash` in each change, where 673dc45 refuses unknown fields.

**Fix.** Both are in the enclosing request, whose unknown fields it ignores.

**Cost.** None.

**Test.** `TestKeyedImportSetsNoFieldThatAReleasedLeaderRefuses`.
