# A move back to a former store inherited no uploads

**Found by** an independent tester (a model) of the fixes to recoveries, by reading.

**Symptom.** After a move that leaves no pointer, `origin gc` needs `--force`, because other schedulers may continue the former archive. That guard was skipped if the target was a store that the cluster had used before.

**Cause.** `IsWrittenBy` took any head with these schedulers' addresses for the present store at another URL.

**Fix.** The head must also have no pointer, and every archived record.

**Test.** `TestFormerStoreDoesNotPassForTheCurrentOneAtAnotherURL`.
