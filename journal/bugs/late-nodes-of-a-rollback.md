# Nodes that return after a recovery from a rolled-back archive serve replaced rows

**Found by** an independent tester (a model) of the numbering of epochs.

**Symptom.** The lost history had had a recovery, and `recover` ended the next one while the nodes were paused. Workers of v0.4.0 then returned without revealing the rollback. A returning gateway revealed it, but also replaced its corrected snapshot by the outdated one.

**Cause.** After a recovery's end, workers without proofs counted only with a number above the leader's, and theirs is of an earlier epoch. `OpenGatewayStream` synchronized a gateway before any scheduler had its sequence, and the gateway takes any higher number. That needed no recovery in the lost history.

**Fix.**

- A gateway from an epoch that a recovery has ended gets no snapshot before its first report, and none while that report shows a rollback. An epoch that the catalog has skipped shows one without a sequence.
- The leader compares a worker's sequence with the end of that worker's epoch. A higher one is a claim. Over a third of the workers, and at least two, start a recovery that waits for an administrator. A heartbeat replaces the worker's sequence, so the periodic barriers carry the claims to later leaders.

A worker's epoch alone is no claim, because it also stores that of a recovery that never ended. After an accepted loss, only a sequence with [that loss's tag](rollback-to-the-time-of-a-fill.md) counts, so the lost history cannot stop the cluster again.

**Failed attempt.** At first one claim sufficed during any recovery of one or two workers. `TestNoSequenceIsAnnouncedBeforeTheEndOfARecoveryIsArchived` refused that: a worker stores its epoch and its sequence separately, so a crash can leave the sequence ahead.

**Cost.** After a recovery, a gateway's snapshot follows its first report, which it sends with its Hello.

**Limits.** A single worker without a proof cannot be told from one that lies. Claims that are too few are forgotten at the next seal. Both checks need the epoch ends of command version 5.

**Tests.** `late_rollback_test.go`, which also has a lying worker, an ordinary recovery and an accepted loss. `TestLateReleasedWorkersRevealARollback` and `TestLateGatewayKeepsTheCorrectionThatARollbackHasLost` run processes of v0.4.0.
