# Empty schedulers at new addresses missed the archive of a moved origin

**Found by** an independent tester (a model) of the leases in fills.

**Symptom.** An origin moved with `OLD=NEW`, and empty schedulers started at new addresses before the archive had moved. They started a new cluster in NEW, although OLD answered. The nodes refused it, so nothing was deleted. `--archive OLD` did not help while the move was listed.

**Cause.** `findUnmovedArchive` took a head with other addresses for that of a copy's source, skipped it, and reported no failure.

**Fix.** If the alternative is a new cluster, the search returns that archive. As for any archive with other addresses, the schedulers then wait for `recover`, which is refused while the former ones run, or for `recover --as-copy`. A copy skips it by `--archive NEW`, as the manual has always asked, or by another ID in `cluster-id`.

The same mistake let `recover` at new addresses take an outdated copy of the archive in NEW. It is now refused if OLD answers with a later head.

**Cost.** `restore --as-copy` on empty schedulers that list the move needs `--archive NEW`. With that flag, replacements of the source's schedulers cannot be told from a copy, and start a new cluster, as with any wrong `--archive`.

**Tests.** `TestEmptySchedulersAtNewAddressesFindTheArchiveOfAMovedOrigin`, `TestSchedulersAtNewAddressesRefuseAnOutdatedCopyInAMovedOrigin`, `TestCopyWithAMovedOriginLeavesTheArchiveOfItsSource`.
