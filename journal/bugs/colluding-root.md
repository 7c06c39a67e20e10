# Two operators could make an imported version unreadable

**Found by** an independent tester (a model) of the core.

**Symptom.** Two false votes set the root, with two replicas, or with three after a failover had lost the dissent. The honest holder was quarantined.

**Cause.** Two agreeing votes were enough.

**Fix.** Requiring the votes of the whole floor still let three operators set a false root. Now the leader hashes each pending object without a publisher's root, once its floor is complete. Votes decide only in a migration, while 4 GB already wait for their hash, and for versions that are already visible. Such a root is committed together with a background check, which replaces a false one. A dissenting holder or a failed repair moves that check ahead of the others.

**Cost.** The leader reads every object that is imported without `blake3` once. Hashing all of them before visibility was tried first, and would limit a large import to the leader's bandwidth.

**Tests.** `TestOriginDecidesARootWithoutAgreement`, `TestColludingFloorSetsNoFalseRoot`, `TestBackgroundHashReplacesAFalseRoot`, `TestLargeImportDoesNotWaitForEveryHash`.

**Open.** `TestMigrationPublishesNoFalseRoot` is expected to fail. A SHA-256 cannot be checked without all bytes, so until a scheduler has read them, an honest floor and a colluding one are indistinguishable. A migration or a large import must become visible without that read of 100 TB. `blake3` in the manifest closes the window.
