# A gateway that is cut off waits for a cancelled join

**Found by** an independent tester (a model) of the core. **Open.**

**Symptom.** A gateway lost the schedulers while a chunk was in parts, and the chunk was then deleted. The gateway had its lease and served the rows, but an engine query waited for all of `max_query_duration`.

**Cause.** The deletion cancels the join. The gateway does not learn of that, and keeps testing the former joiners.

**Rejected fixes,** neither of which was built. A worker answers a test read with the same 404 whether its join runs or is cancelled. So a timeout after `repair_delay` without a scheduler would also fail the queries that now outlast an outage of the schedulers during a long join. Not cancelling a join while a silent gateway may have a lease would let one stopped gateway delay deletions and corrections, or need downloads of replaced versions that nobody reads.

**Possible fix.** A worker's 404 could say that it has no order for the version, and as of which commit. The gateway could give up once too few joiners remain. That changes the workers' protocol, and must allow for workers that lie, have restarted, or run an earlier release.

**Test.** `TestCutOffGatewayDoesNotWaitForACancelledJoin` is expected to fail.
