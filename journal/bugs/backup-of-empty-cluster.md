# A periodic backup of empty schedulers replaced the only backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the loss of all scheduler disks, `backup` exited 0 and left a file without chunks.

**Cause.** It replaced any file, and the new cluster did not know that it stood in for another.

**Fix.** `backup` compares the headers, and refuses to replace another cluster's backup or a later one. Schedulers that have never published a chunk refuse every backup while they refuse nodes of another cluster, which also protects a rotation of dated files.

**Cost.** A deliberately rebuilt cluster needs `--force` once.

**Tests.** `TestEmptySchedulersDoNotPassForTheLostCluster`.
