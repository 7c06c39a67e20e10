# Kept disks at new addresses did not find the archive of a moved origin

**Found by** an independent tester (a model) of the archive's search. v0.4.0 has the bug too.

**Symptom.** Schedulers restarted at new addresses with their disks and `--origin OLD=NEW`, before the archive had moved. They elected no leader, and `status` and `recover` said that the archive in OLD was missing, although OLD had it.

**Cause.** `findUnmovedArchive` [accepted a head with other addresses](moved-origin-and-new-addresses-start-new-cluster.md) only for an empty disk, and `checkOwnership` took a former location for a store that only the disk names.

**Fix.** Both accept the former location of the configured store if NEW has no archive, under the conditions for an empty disk. The schedulers wait for `recover`, which is refused while the former ones run. `CheckDisk` is unchanged, so the copy of a disk follows no seal of its source.

**Tests.** `TestKeptDisksAtNewAddressesFindTheArchiveOfAMovedOrigin`, `TestCopyWithAMovedOriginLeavesTheArchiveOfItsSource`.
