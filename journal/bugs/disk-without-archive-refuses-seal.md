# A disk that named no archive refused a recovery

**Found by** independent testers (models) of the operator's tools and of the core.

**Symptom.** After a reboot in the upgrade from v0.3.0, the former leader's unconverted disk vetoed the recovery. And a replaced scheduler that stopped within 250 ms of becoming ready never followed the cluster's first seal.

**Cause.** Both lacked `archive.json`, which a poll writes, and its absence alone counted as a log that the archive might not continue.

**Fix.** That of [the abandoned archive](reboot-prefers-abandoned-archive.md): the replayed log names the archive, and a disk that names none gives way to two newer ones that do.

**Tests.** `TestUnconvertedDiskOfTheFormerLeaderPreventsNoRecovery`, `TestDiskThatStoppedBeforeItRecordedTheArchiveFollowsTheNextSeal`.
