# A claim to space blocked reverts while downloads were paused

**Found by** an independent tester (a model) of the planner.

**Symptom.** A started change lacked space, and downloads were then paused. A revert in another dataset waited without limit, although it needed no download.

**Cause.** The claim was re-evaluated only when a download found no space, and a pause plans no downloads. [The earlier fix](space-claim-without-deletions.md) tested its conditions only there.

**Fix.** Admission tests them where it reads the claim, and a pause of downloads is one of them.

**Cost.** Younger changes can reserve the remaining space during the pause.

**Test.** `TestClaimToSpaceBlocksNoRevertWhileDownloadsArePaused`.
