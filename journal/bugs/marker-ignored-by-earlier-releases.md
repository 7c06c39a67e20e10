# A rerun undid a correction during an upgrade

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A rerun with a marker replaced a later correction of command version 1, or any correction under a leader of an earlier release.

**Cause.** A change without a time counted as earlier than every marker, and earlier leaders ignore a beginning.

**Fix.** Such a change gets the latest time that it can have: that of its application, of the scheduler's start if the log had it, or else of the first command after the upgrade. Below command version 3, the client also refuses a rerun unless the dataset's list of changes shows that it undoes nothing.

**Cost.** One more call for a rerun with a marker. During an upgrade, it can need `--force` because of a change of other keys, or an earlier one without a time. So can a correction that spans the restart of its leader in the upgrade from b376605.

**Tests.** `TestStartMarkerPrecedesALaterChangeOfCommandVersion1`, `TestChangeOfCommandVersion1PrecedesAMarkerFromAfterTheUpgrade`, `TestChangeWithoutATimeIsDatedByItsApplicationUnlessItWasStored`, `TestRerunIsCheckedByTheClientUnderAnEarlierLeader`.
