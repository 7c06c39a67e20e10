# The rerun of an import from before the upgrade undid a later URL and format

**Found by** an independent tester (a model) of restores and upgrades.

**Symptom.** Under 673dc45 a chunk was imported and deleted. After the upgrade, its bytes were forced back with another URL and format. The rerun of the first import exited 0 and restored the former ones.

**Cause.** For the bytes of the current version, only the keys of URLs and formats were checked, and 673dc45 stored none at a deletion or correction.

**Fix.** A change of only the URL or format is refused, and never skipped, if such a removal of the bytes is in effect.

**Cost.** A new move of those bytes needs `--force` or `--expect`.

**Test.** `TestRerunFromBeforeTheUpgradeKeepsALaterURLOfItsBytes`.
