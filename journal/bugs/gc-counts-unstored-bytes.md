# `origin gc` reported objects that were never stored

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Five dry runs of `chunk put` became five deleted objects.

**Cause.** It reported registrations, and a DELETE succeeds for a missing object.

**Fix.** It first checks that an upload which no change has named exists.

**Cost.** One request for each such upload.

**Tests.** `TestOriginGCReportsNoObjectThatWasNeverStored`.
