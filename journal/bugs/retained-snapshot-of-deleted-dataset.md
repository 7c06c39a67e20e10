# Retained snapshots failed once their dataset was deleted or created again

**Found by** two independent testers (models): of gateways, and of clients' histories.

**Symptom.** Within the retention, a listing's cursor gave `unknown_dataset` after `dataset delete`, and so did `snapshot=N` after `restore` or `dataset create`.

**Cause.** A cursor was checked against the newest snapshot. A gateway refused every snapshot before the dataset's creation, since it could not know whether the key field had changed.

**Fix.** A cursor needs only its own snapshot. Routing snapshots state since when the datasets of a name have had the present key field, and a gateway answers back to that snapshot.

The entry lists the last 64 former key fields, so the name may also be created again with another. A read takes the one of its version.

**Cost.** One field in a routing snapshot, outside its checksums.

**Tests.** `TestCursorContinuesAfterTheDeletionOfItsDataset`, `TestExactSnapshotOutlastsARecreation`, `TestExactSnapshotOutlastsARecreationWithAnotherKeyField`, `TestRoutingEntryStatesItsFormerKeyFields`.
