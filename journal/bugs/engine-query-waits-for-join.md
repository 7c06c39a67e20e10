# An engine query waited for a whole floor that a commit had listed

**Found by** the history check, which failed once in CI, and by independent testers (models) of the known issues, the operator's tools and histories.

**Symptom.** A query of a chunk in parts timed out while one joiner at a time was paused, while the schedulers were down, during `pause downloads`, and for good once only two operators remained. Under repeated corrections it failed, because each version was replaced before its join.

**Cause.** A gateway learned of whole copies only from the commit that lists their floor. Its agreement needs two.

**Fix.**

- Each scheduler sends its gateways the workers that are joining each version. That list is outside the snapshot, so `Apply` and the checksums are unchanged. While a query waits, the gateway makes test reads of those copies, and takes the complete ones as replicas. If an engine fails, the query waits for the next joiner.
- While any worker has an engine, a change is not decided during the join of what it removes, for up to `repair_delay`, unless a download of that join has failed or downloads are paused. A restart for a cancelled join no longer counts toward the limit of three.
- Such joins continue during `pause downloads`.

**A first attempt** let the change wait only for two copies, and without a timeout. An independent tester (a model) broke it three times. The change cancelled the third copy, so one crash aborted a started answer. A copy on a worker without an engine counted, and the query got `no_agreement` instead of a restart. And workers of v0.4.0 pause a join, so a revert never ended during `pause downloads`. `TestStalledJoinDelaysADeletionOnlyWithinALimit` and `TestEngineQueryRestartsIfTheCopiesOfAReplacedVersionCannotAgree` cover those.

The history of parts then failed once, probably because a query had started on two copies of a later chunk, one engine broke, and a correction cancelled the third copy. A wait for the spare copies of later chunks narrowed that. [Its replacement](join-is-unassigned-or-cancelled.md) resumes the join.

**Rejected.** Never splitting a chunk in a fleet with an engine is simpler. But one volunteer's engine would then slow every large correction sevenfold, and `--parts=true` would mean nothing.

**Cost.** In a fleet with an engine, a second correction, a revert or a deletion of a large chunk waits for the join of the first: about 36 s for 500 MB at 50 GB/h. A waiting gateway sends each joiner five test reads a second.

**Remains.** A join still needs its floor of operators to end, so with fewer the parts stay on disk.

**Tests.** `TestEngineQueryNeedsOnlyTheWholeCopiesOfItsAgreement`, `TestEngineQueryAwaitsTheNextJoinerIfOneOfTheFirstFails`, `TestEngineQueryOutlastsAnyNumberOfCancelledJoins`, `TestGatewaysLearnOfEachJoinerWithAnEngine`, `TestRepeatedCorrectionsLeaveEachVersionWholeCopiesForEngines`, `TestJoinForEnginesEndsWhileDownloadsArePaused`. `TestEngineQueryEndsUnderContinuousCorrections` was an expected failure. Its fake scheduler replaced each version without any whole copy, which no gateway can survive. It now replaces it with its floor of copies, for which the planner waits.
