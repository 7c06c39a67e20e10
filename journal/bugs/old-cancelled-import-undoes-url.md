# The rerun of an import that was cancelled before the upgrade undid a later URL

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 673dc45 an import was cancelled, and its bytes were imported with another URL and format. After the upgrade, the rerun of the first exited 0 and restored its own.

**Cause.** `mayRepeatUnrecordedObject` required a removal in effect, but an aborted addition also stored only the key of the bytes.

**Fix.** Every tombstone that an earlier release stored for the bytes refuses a change of only the URL or format, unless the dataset has been deleted since. That of an aborted removal counts too, because it overwrites that of an aborted addition. If an in-place restore has recorded the URL and format, their discarded order decides instead.

**Cost.** A new move needs `--force` or `--expect` if an earlier release cancelled or failed the addition or removal of its bytes.

**Test.** `TestRerunOfAnImportCancelledBeforeTheUpgradeKeepsALaterURL`, `TestMoveAfterACancellationFromBeforeTheUpgradeCanBeRepeated`.
