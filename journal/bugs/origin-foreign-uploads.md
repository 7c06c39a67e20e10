# The file origin emptied a directory that it had not written

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The first start deleted everything in `DATA_DIR/uploads`.

**Cause.** It removed the whole directory, to discard unfinished uploads.

**Fix.** Unfinished uploads have a prefix, and only those files are removed.

**Cost.** A file that a crash of an earlier release left there stays.

**Tests.** `TestStartRemovesOnlyItsOwnUnfinishedUploads`.
