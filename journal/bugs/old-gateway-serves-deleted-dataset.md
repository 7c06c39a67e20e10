# A gateway of b376605 served a deleted dataset as an empty one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `dataset delete --wait` during an upgrade, the old gateway answered 200 without rows.

**Cause.** The command checked only the schedulers' version. That release ignores `Dataset.deleted`.

**Fix.** The leader refuses the command while such a gateway is in contact. One that connects later gets no snapshot while a deleted dataset is retained.

**Test.** `TestOutdatedGatewayNeverReceivesADeletedDataset`.
