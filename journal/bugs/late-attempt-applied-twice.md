# A late attempt applied an administrative call twice

**Found by** four independent testers (models). A fifth showed it for `node mark-dead`.

**Symptom.** After seconds of packet loss, one `dataset delete` also deleted the dataset that was rebuilt after it. Late attempts likewise undid `dataset set`, `config set` and `resume`, and confirmed a later mass failure.

**Cause.** The client retried these calls as idempotent, which holds only if nothing happens in between. TCP and relays deliver an abandoned attempt later.

**Fix.** Each call has a `call_id`, and `Apply` keeps its first outcome. A restore keeps the receipts of the state that it replaces. `Restore` and `TransferLeader` are no commands, so they commit a claim first. A call whose late attempt can do harm is refused without an ID.

An ID does not cover a call that its user gave up and ran again. So the two that cannot be undone also name the state that they saw: the dataset's previous deletion, or the restore epoch. The first was optional at first, and a JSON call that had timed out on a paused follower still deleted the rebuilt dataset.

**Cost.** Administrators must upgrade their clients. `dataset delete` is refused during the upgrade, and takes three calls for a re-created name. Receipts take up to 32 MiB for each publisher's name, and the same for all administrative calls.

**Tests.** `TestLateAttemptUndoesNoLaterCall`, `TestLateAttemptAffectsNoLaterFailureOrDrain`, `TestHarmfulCallNeedsItsOwnCallID`, `TestAbandonedDeletionSparesTheNextDataset`, `TestLateRestoreAndLateCallsAfterARestoreAreRefused`, `TestLateTransferMovesNoLeadership`.
