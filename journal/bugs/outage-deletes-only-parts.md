# An outage or a correction deleted a chunk's only copy

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** A chunk's origin and whole copies were down, and its retired parts served it. After an outage of the other workers, all parts were deleted. A deletion of the chunk removed them within seconds, although its snapshot was inside `grace_window`.

**Cause.** The leader expired parts that looked incomplete if no worker had space for the repair. A dead worker has neither records of retired copies nor space. The rule also protected only the parts of a visible chunk.

**Fix.** Parts always stay while no whole copy serves their chunk. Those of a replaced chunk stay until it expires, unless its retired whole copies have their floor and [gateways know them](repair-deletes-routed-parts.md).

**Cost.** On full disks, the parts of a chunk without a whole copy could occupy the space that its repair needs. Now one worker drops its parts for that repair, provided that each keeps two other copies (one at a floor of 2). Parts with fewer copies still stay until capacity is added or the chunk is replaced: records cannot tell lost copies from absent ones. The simulator's checkers had no exemption for that wait, and failed 9 of 6,000 seeds. They now time such a deletion from the end of the repair, and the convergence check adds workers and then requires it.

**Failed attempt.** Parts expired if those on eligible workers did not add up to the chunk, and no worker had space. That passes the test, and deletes the only data in `TestOnlyPartsSurviveAnOutageOfAllWorkers`. A condition on the living workers would not be safe either: even incomplete parts are the only copy of their bytes if the origin has lost the object, and only a finished download excludes that.

**Tests.** `TestOnlyPartsSurviveAnOutageOfAllWorkers`, `TestCompletePartsAreDeletedOnFullDisks`, `TestIncompletePartsAreDeletedOnFullDisks`, `TestOnlyPartsStayForTheRetentionOfTheirReplacedChunk`.
