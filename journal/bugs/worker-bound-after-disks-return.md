# A worker of the empty cluster was refused after the disks returned

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The schedulers had started once without their volumes. A worker that joined then was refused for good.

**Cause.** A node without chunks could change only to a restored cluster.

**Fix.** It may change to any cluster that has published, except a gateway that has stored the ID of its cluster.

**Cost.** None.

**Test.** `TestUnusedNodesOfAnEmptyClusterJoinTheReturnedOne`.
