# A restore during the upgrade quarantined every worker

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Every query failed until the workers were upgraded.

**Cause.** The empty cluster had no outdated worker, so it required proofs, and the restore inherited that.

**Fix.** It is inherited only from the same cluster.

**Cost.** None.

**Tests.** `TestRestoreInheritsNothingFromAnotherCluster`.
