# A copy of the data directories got the present catalog of its source

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The source had a recovery between the copy of its directories and the start of the copy. `recover --as-copy` then gave the source's present catalog.

**Cause.** At its start, each scheduler of the copy followed the seal of the archive that its disk named, and set its log aside.

**Fix.** A scheduler follows a seal that it has not founded only if the head has its address or those of both others, or if the archive is the configured one. A recovery had that rule already.

**Cost.** If a scheduler has missed a seal, and it and another have new addresses since, `--archive` must name the present store.

**Test.** `TestCopyOfDataDirectoriesFollowsNoSealOfItsSource`.
