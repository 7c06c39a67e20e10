# `plan` said that a healthy change would stay pending

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `blocked_changes` counted each change that awaited the leader's hash.

**Cause.** The forecast had ideal workers, but nothing that checked objects.

**Fix.** It passes each check of a root, a schema or an object at once.

**Cost.** The forecast omits the time of those checks.

**Tests.** `TestChangeThatAwaitsTheLeadersChecksIsNotBlocked`.
