# A revert restored a false root

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** A chunk with [a colluders' root](colluding-root.md) was corrected before its background hash. Honest workers then failed the revert of that correction.
- **Cause:** The revert copied the root as if a publisher had supplied it.
- **Fix:** It copies only the root of a verified object, and none from a change below command version 3, which recorded no votes. The leader's hash supplies any other.
- **Cost:** A publisher's root of an unverified object is computed again too. A revert of a change from before the upgrade waits for that hash, and so for the origin.
- **Test:** `TestRevertRestoresOnlyAVerifiedRoot`, `TestRevertRestoresNoRootRecordedBeforeTheUpgrade`.
- **Open:** `TestRevertKeepsAPublishersRootFromBeforeTheUpgrade` shows that wait. Earlier releases stored a publisher's root and a voted one alike, also for uploads, whose root was optional. Keeping the first would keep the second.
