# `dataset delete --based-on` cancelled a later change

**Found by** an independent tester (a model), in the code.

**Symptom.** A change that was acknowledged after the base, and still pending, was cancelled, and the deletion exited 0.

**Cause.** Only stamps were compared with the base, and a pending change has none.

**Fix.** With a base, any pending change is a conflict, as it is for `chunk delete`. No snapshot shows such a change, so its age does not matter. `--cancel-pending` deletes the dataset nevertheless.

**Tests.** `TestDatasetDeletionWithABaseKeepsAPendingChange`.
