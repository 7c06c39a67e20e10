# A query with snapshot=N could outlast its copies

**Found by** an independent tester (a model) of the core.

**Symptom.** A query that started 5 s before the end of the retention was aborted after 29 of 49 MB. No row was wrong.

**Cause.** A gateway accepts N until the replaced versions are deleted, and the retention includes the time that running queries need.

**Fix.** Each gateway reports the oldest snapshot that it may read: the start of its history, or that of a running query. The leader drops an expired version's copies once all reports have passed it, or after one more retention. The state machine is unchanged.

| other option | outcome |
| --- | --- |
| refuse N in the last `max_query_duration` of the retention | Short queries that succeed would fail, and the manual promises the whole retention. |
| always keep the copies for another `max_query_duration` | Every correction would hold its space longer. |

**Cost.** Replaced copies are deleted up to a heartbeat interval later, and up to `max_query_duration` later while such queries run.

**Silent and lagging gateways.** The leader ignored those, although they accept queries until their leases end. It now keeps the last report of a silent one for a retention, also across leaders, and counts a lagging one until its snapshot has been replaced for a retention. So after a gateway crashes, the copies that it knew as replaced are deleted up to one retention later. A new leader inherits the oldest of those reports with the latest end, which can prolong the wait, but not beyond that retention.

**Limit.** A gateway of v0.4.0 reports nothing. A recovery forgets the silent ones, but keeps the copies of expired versions for another retention. Only a version that expires after a second recovery within a retention lacks both protections.

**Tests.** `TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot`, `TestCopiesOutlastAnExactSnapshotQueryOfASilentOrLaggingGateway`, `TestSilentOrLaggingGatewayPostponesADeletionByOneRetention`.
