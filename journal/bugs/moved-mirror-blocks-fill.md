# A moved read-only mirror blocked a fill

**Found by** an independent tester (a model) of the leases in fills. It is a regression of the [search of all former locations](moved-origin-listed-second-starts-new-cluster.md).

**Symptom.** With a read-only HTTP mirror listed as `OLD=NEW`, and the archive lost in another origin, empty schedulers elected no leader, and asked for `--archive`.

**Cause.** The mirror's answer equals that of another server at a former file origin's address, which does not prove that no archive exists.

**Fix.** The search ignores a move if servers that are no file origins answer at both of its ends, and both give status 404 for the probe object, which precedes every archive. A mirror that has not moved is ignored on less evidence. Any other status, a failed request, or a writable store at NEW still means that OLD may have the archive. So does a static server that has the files of a former file origin's archive.

**Limit.** A stopped file origin passes for a mirror if another server has its address, and its objects have moved to a read-only server without the archive. Nothing that an empty scheduler can read tells those apart. The new cluster then accepts nothing, because of `cluster-id`.

**Tests.** `TestMovedReadOnlyMirrorBlocksNoFill`, `TestMovedMirrorThatMayHaveTheArchiveStartsNoNewCluster`, `TestBackupFillsSchedulersThatListAMovedMirror`.
