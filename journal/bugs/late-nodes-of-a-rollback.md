# Nodes that return after a recovery from a rolled-back archive serve replaced rows

**Found by** an independent tester (a model) of the numbering of epochs.

**Symptom.** The lost history had had a recovery, and `recover` ended the next one while the nodes were paused. Workers of v0.4.0 then returned without revealing the rollback. A returning gateway revealed it, but also replaced its corrected snapshot by the outdated one.

**Cause,** by reading. After a recovery's end, workers without proofs count only with a number above the leader's, and theirs is of an earlier epoch. `OpenGatewayStream` synchronizes a gateway before the leader has its report, and the gateway takes any higher number.

**Fix.** None has been tried. Both numbers lie in `ListLostNumbers`. A check must allow for a worker's stored start of an epoch, and for recoveries that never ended.

**Test.** `TestLateWorkersWithoutProofsRevealARollback` and `TestLateGatewayGetsNoSnapshotOfARolledBackArchive` are expected to fail.
