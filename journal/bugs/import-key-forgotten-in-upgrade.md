# An import's idempotency key from v0.2.0 did not cover its first change

**Found by** an independent tester (a model) of publishing.

**Symptom.** After the upgrade, the rerun of a forced import with a key overwrote a correction of its first chunk.

**Cause.** v0.2.0 stored that change under `KEY/START`, and later clients send `KEY` with a hash of the manifest.

**Fix.** For such a request, the leader also looks up `KEY/START`.

**Tests.** `TestImportFindsTheKeyThatAnEarlierReleaseGaveItsFirstChange`.
