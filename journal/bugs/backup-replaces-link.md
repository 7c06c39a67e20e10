# `backup` replaced a symbolic link

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The link became a regular file, and its target kept the old backup.

**Cause.** The rename did not resolve the path.

**Fix.** It follows links, also to a file that does not exist yet, and refuses what is not a regular file.

**Cost.** None.

**Tests.** `TestBackupWritesThroughSymbolicLinks`.
