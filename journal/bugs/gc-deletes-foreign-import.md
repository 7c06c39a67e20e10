# `origin gc` deleted an object that another cluster had imported

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The importing cluster lost the chunk with its workers' disks.

**Cause.** References are counted in each cluster.

**Fix.** The uploader cannot learn of the reference: the importer may have only read access to the origin, and no contact with it. But the name of a collectable upload is recognizable, so the importer refuses one that it has not registered, unless it is forced or already serves it.

**Cost.** The uploads that a restore has discarded look the same, and need `--force` too. Such imports by earlier releases stay exposed.

**Tests.** `TestImportOfAnotherClustersUploadNeedsForce`.
