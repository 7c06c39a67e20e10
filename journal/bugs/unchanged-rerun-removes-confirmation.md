# The unchanged rerun of a failed replacement removed a confirmed chunk

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A `--replace` failed, or a deletion was cancelled. `put --force` confirmed a chunk in its range, and the same command's rerun removed that.

**Cause.** `findReplacementBeginning` finds nothing for a request that has made a change, and `findNewerRemoval` ignores confirmations.

**Fix.** `refuseRemovalOfConfirmedVersion` also compares a confirmation with the request's aborted change. `findNewerRemoval` is unchanged, because it also links the runs of forced deletions and does not check a request with `--expect`.

**Cost.** Such a rerun needs `--force`.

**Test.** `TestUnchangedRerunOfAFailedReplacementKeepsALaterConfirmation`, and `TestRerunOfAFailedReplacementRemovesAnEarlierConfirmation` for the other order.
