# Empty schedulers missed the archive of a moved origin that was listed second

**Found by** an independent tester (a model) of the recovery's fixes.

**Symptom.** The origins `OLD, OTHER` became `OTHER, NEW, OLD=NEW`, and the disks were lost before the archive had moved. The schedulers started a new cluster in OTHER, although OLD answered.

**Cause.** The search read only the former locations of the first usable store. It also took another server's answer at OLD for the absence of an archive.

**Fix.** If no configured store has an archive, it reads the former locations of all. With [used credentials](stopped-former-origin-starts-new-cluster.md), only an origin's answer that it has none permits a new cluster.

**Cost.** A fill needs `--archive` if any former origin is lost or cannot hold an archive, which `status` says.

**Tests.** `TestEmptySchedulersFindTheArchiveOfAMovedOriginThatIsListedSecond`, `TestSearchCoversTheFormerLocationOfAnOriginThatIsListedSecond`, `TestOtherServerAtAFormerOriginStartsNoNewCluster`.
