# A dataset's format was dropped during the upgrade from b376605

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `dataset create --format` exited 0, and the dataset had no format.

**Cause.** Command version 1 has no such field.

**Fix.** A leader refuses it at that version. The client fails if an older leader returns the dataset without it.

**Cost.** The flag needs three upgraded schedulers.

**Tests.** `TestDatasetFormatIsRefusedWhileASchedulerWouldDropIt`.
