# A copy of a cluster sealed its source's archive, or deleted its objects

**Found by** a reviewer of the design and independent testers of the archive and of the operator's tools (models).

**Symptom.** A staging copy with copied disks and an empty `--archive` sealed the original's archive, and the original then adopted the copy's catalog. `recover` on a copy with the original's archive fenced the running original. A copy of the archive gave a cluster whose `origin gc` deleted the original's live objects, and which sealed an epoch each second if the original had more records.

**Cause.** A copy and a disaster recovery look the same, and `recover` waived the only check, that of the addresses. The search for the archive fell back to the URL on the disk. The recovered catalog kept the original's cluster ID, uploads and archive URL.

**Fix.** `recover --as-copy` and `restore --as-copy` fill the configured store as a backup would, under a new cluster ID and without the source's uploads and workers. They refuse the source's store, also under another URL. No authorization lets other addresses seal an archive that only the disk names, one whose schedulers are ready, or a replica of a longer one. Any other recovery at new addresses or at another URL marks the uploads as inherited. That changes the catalog without a record, so every seal now carries a checkpoint.

The design review would refuse `recover` without the flag beside a running original. If the archive is also in another store, only a copy is possible, so `recover` makes one and says so: the procedure of v0.4.0's manual keeps working.

A clone with the original's addresses and stores has the same inputs as the original, so no rule can refuse it.

**Cost.** One checkpoint for each recovery. `origin gc --force` after a recovery at new addresses or from another store. `recover` refuses while a former scheduler is ready.

**Tests.** `TestCopyNeitherWritesToNorCollectsFromItsSource`, `TestCopyRefusesItsSourcesArchiveUnderAnotherURL`, `TestUndeclaredCopyOfAStoppedClusterKeepsItsUploads`, `TestSchedulersAtUnknownAddressesNeedAnAdministratorAndFenceTheFormerOnes`.
