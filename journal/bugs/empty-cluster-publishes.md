# One publication ended every guard of the empty cluster

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the loss of all scheduler disks, a periodic job published a chunk on new workers. The warning vanished, and a starting gateway answered with 10 of 110 rows.

**Cause.** Refused nodes counted only until the first publication, so that a volunteer could not stop a real cluster.

**Fix.** A refused gateway counts afterwards too, in a cluster that was never restored and has no gateway. Such a cluster also refuses every change, which no gateway would serve and the restore would discard.

**Cost.** A deliberately rebuilt cluster starts no gateway, and accepts no change, until the former one's are stopped.

**Test.** `TestPublicationDoesNotHideAGatewayOfTheLostCluster`, `TestOneForeignGatewayStopsChangesButOneWorkerDoesNot` and `TestEmptySchedulersDoNotPassForTheLostCluster`.
