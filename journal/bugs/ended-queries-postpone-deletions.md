# Ended queries and returned gateways postponed deletions

**Found by** `TestHistoryOfPartsKeepsPromises`, in CI on a loaded machine.

**Symptom.** A part outlived two retentions of 34 s. In three passing runs, the last part was deleted after 53 to 56 s; with the fix, after 28 and 34 s.

**Cause.** [Gateways report the snapshots that they may read](exact-snapshot-outlasts-its-copies.md). A query with `snapshot=N` or a version's URL stayed in that report until its deadline, even if it ended after a millisecond. Such queries thus added `max_query_duration` to nearly every retention. The leader also kept the last report of a silent gateway for a retention, even if that process returned. One gap in its reports then extended the wait to its limit, a second retention. The failed run left no logs, so that gap is inferred.

**Fix.** A query leaves the report when it ends. A newer report of the same process replaces the one from before its silence.

**Limit.** A new leader cannot attribute an inherited report to a process, and keeps it for the rest of its retention.

**Failed attempt.** The request's context does not end with the request: the gateway's HTTP/1 server has one for each connection.

**Tests.** `TestExactSnapshotIsReportedUntilItsLastQueryEnds`, `TestOnlyANewerReportOfItsProcessEndsTheWaitForASilentGateway`. `TestQueryOfAVersionOutsideTheHistoryIsReported` and `TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot` had let an ended query stand for a running one, and now keep theirs running.
