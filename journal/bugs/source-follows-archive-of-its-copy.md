# A cluster discarded its disks for the archive of its copy

**Found by** an independent tester (a model) of the fixes to recoveries, by reading.

**Symptom.** The objects of a copy's archive were put into its source's store. The source's schedulers rebooted, set their logs aside, and followed the copy's seal. At another URL the comparison of the disks refused that archive.

**Cause.** A seal names the cluster that it has replaced, for a disk that missed it. The source's disks have that ID too.

**Fix.** That ID counts only if the archive also has this scheduler's address, or most of the three.

**Test.** `TestSourceRefusesTheArchiveOfItsCopyInItsOwnStore`.
