# A marker had no effect during an upgrade

**Found by** an independent tester (a model) of publishing.

**Symptom.** While one scheduler ran an earlier release, the rerun of a failed put replaced a later correction.

**Cause.** The log can record a beginning only from command version 3 on, so the client and the leader ignored it.

**Fix.** Below that version, a put states its beginning with its submission, as imports and deletions do. The leader refuses a request that would undo a change since then. After the upgrade, an import that began before it refuses an outdated chunk that was never submitted, and does not skip it.

**Cost.** During an upgrade, the other change is dated by its commit, so the newer of two overlapping commands can be refused. Earlier leaders and the changes of b376605 needed [another fix](marker-ignored-by-earlier-releases.md).

**Test.** `TestUnrecordedBeginningIsCheckedBelowCommandVersion3`, `TestImportIsNeverSkippedForAChangeBeforeTheUpgrade`.
