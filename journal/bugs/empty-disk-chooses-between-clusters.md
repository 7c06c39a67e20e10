# An empty scheduler chose between two clusters

**Found by** an independent tester (a model).

**Symptom.** Its peers had disks of different bootstraps. It helped elect the one with the later log position, which need not be the current cluster.

**Cause.** Only a scheduler with a history ID of its own compared those of others.

**Fix.** It counts no answer while its peers' IDs differ, and `status` says so.

**Cost.** None.

**Test.** `TestEmptyDiskDoesNotChooseBetweenTwoClusters`.
