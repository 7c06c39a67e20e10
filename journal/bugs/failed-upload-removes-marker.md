# A put that failed in its upload lost its marker

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A put's upload got 403 during an upgrade, or the schedulers lost their disks during it. Its range was corrected, and its rerun replaced the correction.

**Cause.** The client removed the marker after any final error, and as soon as the schedulers had recorded the beginning.

**Fix.** Once the upload has begun, only a submission that succeeds, or that the schedulers refuse as outdated, removes the marker.

**Cost.** A small file remains for each such put that is never repeated.

**Test.** `TestRerunOfAPutWhoseUploadFailedHasItsFirstBeginning`.
