# A denied or unusable store counted as an absent archive

**Found by** an independent tester (a model) of the documented behavior of stores.

**Symptom.** Schedulers with empty disks started a new cluster in a second origin while the archive's bucket denied them.

**Cause.** A denial was a kind of "unusable store", which the search skipped, and the recovery took for "no archive".

**Fix.** A denied read, status 501, and an unusable target of a pointer mean "unknown". An archive that is found still precedes a denied store. A new cluster needs a usable store that has answered that it is empty. A proxy that answers 404 for one of several plain HTTP origins still looks like a read-only origin.

**Cost.** A first start beside a bucket that cannot be listed needs `--archive`. Without a usable store, new schedulers elect no leader.

**Tests.** `TestDeniedStoreDoesNotLetAnEmptyOneBeginAnArchive`, `TestEmptySchedulersStartNoClusterBesideAnUnusableStore`.
