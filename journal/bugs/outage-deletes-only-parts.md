# An outage or a correction deleted a chunk's only copy

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** A chunk's origin and whole copies were down, and its retired parts served it. After an outage of the other workers, all parts were deleted. A deletion of the chunk removed them within seconds, although its snapshot was inside `grace_window`.

**Cause.** The leader expired parts that looked incomplete if no worker had space for the repair. A dead worker has neither records of retired copies nor space. The rule also protected only the parts of a visible chunk.

**Fix.** Parts always stay while no whole copy serves their chunk. Those of a replaced chunk stay until it expires, unless its retired whole copies have their floor and [gateways know them](repair-deletes-routed-parts.md).

**Cost.** On full disks, the parts of a chunk without a whole copy can occupy the space that its repair needs, even if they are incomplete. More capacity, or the chunk's replacement, ends that. Of the seeds 1000 to 3499 of `TestRandomClusters`, which CI does not run, 2549 and 2923 reported the parts of an unrepaired chunk as not deleted. In the latter, each worker had 857 bytes free and a part of 143, and the chunk needed 1,000. Records cannot tell lost copies from absent ones. Those runs changed with the number of writes to the archive. So did the course of seed 5108, which `TestIncompletePartsAreDeletedOnFullDisks` ran next. That expected failure now builds the state on the planner's harness: the whole copies and one part are lost, and only the other parts' space would fit the repair. An independent tester (a model) saw that the seed's parts were complete, so `TestCompletePartsAreDeletedOnFullDisks` loses no part; the seed itself no longer reaches that state. With more capacity, the same steps pass (`TestIncompletePartsAreDeletedAfterTheRepair`).

**Failed attempt.** Parts expired if those on eligible workers did not add up to the chunk, and no worker had space. That passes the test, and deletes the only data in `TestOnlyPartsSurviveAnOutageOfAllWorkers`. A condition on the living workers would not be safe either: even incomplete parts are the only copy of their bytes if the origin has lost the object, and only a finished download excludes that.

**Tests.** `TestOnlyPartsSurviveAnOutageOfAllWorkers`, `TestOnlyPartsStayForTheRetentionOfTheirReplacedChunk`.
