# A restore was refused because the previous one raised its epoch

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** "another restore has followed", although none had.

**Cause.** The check compared epochs, which a node's report of an earlier history also raises.

**Fix.** Each change of the epoch records its cause.

**Cost.** None.

**Tests.** `TestRaisedEpochIsNotAnotherRestore`.
