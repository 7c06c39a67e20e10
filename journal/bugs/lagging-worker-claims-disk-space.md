# A change that waited for a lagging worker claimed the disk space

**Found by** an independent tester (a model) of placement.

**Symptom.** Corrections waited for disk space on an empty fleet.

**Cause.** Any change without a destination counted as starved of space, whether started or not.

**Fix.** It does so only if dropping retired copies would give it a destination.

**Cost.** None known.

**Tests.** `TestChangeThatWaitsForALaggingWorkerClaimsNoDiskSpace`.
