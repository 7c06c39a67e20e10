# A loss of disks during an origin's move started a new cluster

**Found by** an independent tester (a model) of the operator's tools, once.

**Symptom.** Schedulers with `OLD=NEW` lost their disks before a leader had moved the archive. With OLD running they recovered, whether one, two or three had the new flags, and so did six seeds of the tester's load. With OLD down for 8 s, they started a new cluster in NEW, whose archive then hid that of OLD.

**Cause.** A failed read of OLD counted as the absence of an archive.

**Fix.** If the credentials have `cluster-id`, the schedulers wait for OLD, unless `--archive` names the store.

**Cost.** A fill after the loss of OLD needs `--archive`, which `status` says.

**Test.** `TestStoppedFormerOriginStartsNoNewClusterOnUsedCredentials`.
