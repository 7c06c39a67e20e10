# A query with snapshot=N can outlast its copies (open)

**Found by** an independent tester (a model) of the core.

**Symptom.** A query that started 5 s before the end of the retention was aborted after 29 of 49 MB. No row was wrong.

**Cause.** A gateway accepts N until the replaced versions are deleted, and the retention includes the time that running queries need.

**Not fixed.** A longer retention only moves that moment. A gateway cannot refuse earlier by its own clock, because after a restart it does not know when a version was replaced. The routing snapshot needs a second lower bound, which precedes the deletion by `max_query_duration`.

**Tests.** `TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot` is expected to fail.
