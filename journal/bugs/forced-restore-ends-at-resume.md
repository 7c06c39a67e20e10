# `resume downloads` ended a forced restore at once

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Reads of intact chunks failed until their first copy arrived.

**Cause.** The pause counted as a stall of the downloads.

**Fix.** Both stall timers restart while downloads are paused.

**Cost.** None.

**Test.** `TestPausedDownloadsAreNoStallOfAForcedRestore`.
