# A change ID named another cluster's change

**Found by** two independent testers (models) of the operator's tools.

**Symptom.** After the loss of all scheduler disks, `--wait` reported the empty cluster's change 2 as its own. After the restore, `change cancel` and `change revert` with an ID of the empty cluster hit a restored change.

**Cause.** Every cluster numbers its changes from 1, and requests had only the number.

**Fix.** A change states its cluster, and a client sends the first one that it saw with every later call. A restore records the IDs that the replaced cluster issued, and those are refused without a cluster ID.

The empty cluster cannot refuse the lost one's IDs, which it does not know, so it avoids them. It starts from the milliseconds since `init` if that was over an hour ago, or if a file beside the leader's credentials names another cluster.

**Still open.** Without either sign, its start is identical to the first one. Only giving up small IDs in every cluster would close that, and would break the released documentation's commands for a new one. `TestBareChangeIDOfAClusterLostWithoutEvidenceIsRefused` shows it.

**Cost.** A `Client` that has used the empty cluster must be opened again after the restore. A first cluster that is set up slowly has long IDs.

**Tests.** `TestBareChangeIDOfALostClusterIsRefused`, `TestClusterOfAnOldCAStartsItsChangeIDsFromTheClock`, `TestChangeIDOfAnotherClusterIsRefused`, `TestChangeIDOfAReplacedClusterNeedsItsClusterID`.
