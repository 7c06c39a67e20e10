# A reboot during a move back to a former store left no leader

**Found by** an independent tester (a model) of the operator's tools, once.

**Symptom.** The archive moved from A to B to C, and B was deleted. The schedulers rebooted with `--archive A`, and refused to recover although their disks named C.

**Cause.** The disk's archive was used only if the configured store had none. A pointer to a lost store counted as damage.

**Fix.** Such a pointer counts like a missing archive, if the disk names a store that the pointers have not passed. The seal needs two disks that name it, because a committed move is on two of the three.

**Test.** `TestRebootDuringAMoveBackRecoversPastAPointerToALostStore`.
