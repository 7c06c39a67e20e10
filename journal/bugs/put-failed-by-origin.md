# The rerun of a put that the origin had failed undid a correction

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A put failed in an outage of the origin, its range was corrected, and its rerun replaced the correction.

**Cause.** The beginning of a put is recorded after its dry run, which needs a URL from the origin.

**Fix.** The first `CreateUpload` has the range and `record_on_failure`, so the leader records the beginning if the origin fails it. The client does so if it cannot verify an existing object.

**Cost.** One commit for each failed attempt. Such a put counts as a first run even if its checks would have refused it.

**Test.** `TestRerunOfAPutThatTheOriginFailedKeepsALaterCorrection`.
