# A wholly skipped import kept its marker

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An import failed because every chunk was skipped. After a later restore on empty disks, its repetition was refused.

**Cause.** The client took its empty changes for a partial submission, and kept the marker.

**Fix.** That outcome counts as a refusal, which keeps only the marker of an earlier run that an outage failed.

**Test.** `TestWhollySkippedImportLeavesNoMarker`.
