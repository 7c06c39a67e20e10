# A move from before the upgrade was refused in its order

**Found by** an independent tester (a model) of restores and upgrades.

**Symptom.** Under 673dc45 a chunk was put, and then got another URL or format. After the upgrade and an in-place restore, the repetition of the second change was refused. In the other order, the put undid it. The refusal was a regression of 0386c2f.

**Cause.** The tombstone of 673dc45 has the upload's own URL, and the repeated put uploads to another, so it counted as new.

**Fix.** The restore also stores such a tombstone under the key that stands for any upload.

**Open.** That needs the record of the upload and a version with its bytes, which `origin gc` and the retention remove. Earlier releases also did not record that a change was forced, so its repetition counts as new, and the next one is refused; no fix was tried. 673dc45 also accepted the return to a former URL or format, whose repetition is now refused as a rerun.

**Tests.** `TestPutAndMoveFromBeforeTheUpgradeCanBeRepeatedOnlyInTheirOrder`. Expected to fail: `TestReturnToAFormerURLFromBeforeTheUpgradeCanBeRepeated`, `TestMoveFromBeforeTheUpgradeCanBeRepeatedAfterItsUploadWasCollected`, `TestChangeAfterAForcedOneFromBeforeTheUpgradeCanBeRepeated`.
