# A write after the log store had closed was repeated for ever

**Found by** CI: `TestBootstrapSurvivesACrashAtAnyPoint` once ended with a leaked goroutine.

**Cause.** A peer's status query was still in progress at `Close`, and saved the peer's address. The disk monitor repeats every failed operation, including that on a closed database.

**Fix.** That error ends the operation.

**Test.** `TestWriteAfterCloseIsNotRepeated`.
