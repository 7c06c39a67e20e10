# A change ID named another cluster's change

**Found by** two independent testers (models) of the operator's tools.

**Symptom.** After the loss of all scheduler disks, `--wait` reported the empty cluster's change 2 as its own. After the restore, `change cancel` and `change revert` with an ID of the empty cluster hit a restored change.

**Cause.** Every cluster numbers its changes from 1, and requests had only the number.

**Fix.** A change states its cluster, and a client sends the first one that it saw with every later call. A restore records the IDs that the replaced cluster issued, and those are refused without a cluster ID.

**Still open.** The empty cluster knows nothing of the lost one, so it cannot refuse a bare ID from there. Random first IDs would close that, but programs and people rely on small ones. `TestBareChangeIDOfALostClusterIsRefused` shows it.

**Cost.** A `Client` that has used the empty cluster must be opened again after the restore.

**Tests.** `TestChangeIDOfAnotherClusterIsRefused`, `TestChangeIDOfAReplacedClusterNeedsItsClusterID`.
