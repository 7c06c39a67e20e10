# `restore` replaced a cluster in use by another cluster's backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The catalog was replaced, and the other cluster's revocations outlasted the restore of the right backup.

**Cause.** Nothing compared the cluster IDs.

**Fix.** The leader refuses another ID if the cluster has a dataset. Revocations that came from another cluster's backup are not carried over.

**Cost.** If a job creates a dataset on the empty schedulers, the restore needs `--force`.

**Tests.** `TestEmptySchedulersDoNotPassForTheLostCluster`, `TestRestoreInheritsNothingFromAnotherCluster`.
