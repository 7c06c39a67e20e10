# A moved read-only mirror blocked a fill

**Found by** an independent tester (a model) of the leases in fills. It is a regression of the [search of all former locations](moved-origin-listed-second-starts-new-cluster.md).

**Symptom.** With a read-only HTTP mirror listed as `OLD=NEW`, and the archive lost in another origin, empty schedulers elected no leader, and asked for `--archive`. With that flag the search skips this check.

**Cause.** The mirror's answer equals that of another server at a former file origin's address, which does not prove that no archive exists.

**Not fixed.** No fix was tried. A file origin that had the archive can also move to a read-only address, so ignoring that answer could start a new cluster that hides the archive, which is the worse bug.

**Tests.** `TestMovedReadOnlyMirrorBlocksNoFill` is an expected failure.
