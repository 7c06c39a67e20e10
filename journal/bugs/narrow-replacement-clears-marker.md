# A replacement of other ranges cleared a failed replacement's marker

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** An outage failed `--replace 0:30`. A `--replace 0:20` with a shared record added 10:20, and the first command's changed rerun removed it.

**Cause.** `matchRecords` let any successful replacement remove the shared records.

**Fix.** The marker has a hash of its ranges. After a replacement of other ranges, the shared records remain, and match only the marker's own ranges. Matching all ranges would burden a job whose range has changed forever.

**Cost.** Eight bytes in a marker. After the other replacement, a command that changes both the manifest and the ranges still counts as new: `TestRerunWithOtherRangesFindsTheMarkerAfterAnotherReplacement` is expected to fail.

**Test.** `TestReplacementOfAnotherRangeKeepsTheRecordsOfAFailedReplacement`.
