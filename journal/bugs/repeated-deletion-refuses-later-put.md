# A repeated deletion refused the put that had followed it

**Found by** an independent tester (a model) of the change history.

**Symptom.** A deletion and then a failed put were repeated after an in-place restore. The put was refused, and the range stayed empty.

**Cause.** The restore kept only the last version ID of each, and those were equal. The put's marker also dated its rerun before the repeated deletion.

**Fix.** The restore keeps whole tombstones, so a beginning is compared by its change ID. A discarded beginning takes precedence over the marker.

**Cost.** None.

**Test.** `TestRepeatedDeletionOutdatesOnlyAnUploadThatBeganBeforeIt`.
