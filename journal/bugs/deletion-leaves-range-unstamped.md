# A deletion with `--after` stamped only a part of its range

**Found by** an independent tester (a model) of the clients.

**Symptom.** A second deletion of one range left the first one's stamp on the empty keys. A late import of the deleted fork was accepted there, and the import that followed the printed advice skipped its chunks.

**Cause.** A change stamps no key whose decision it has not seen, and an empty key that stays empty was no conflict.

**Fix.** With `--after`, a change that alters anything must have seen every key that it leaves empty. So it stamps its whole range, or is refused with the other change's ID. Stamping those keys regardless was rejected: the job's next append would undo a deletion that it has never seen. With a base, such a deletion still succeeds, as in v0.4.0, but the CLI then advises a new read and not `--after`.

**Cost.** The second deletion must also name the first one, or have a base.

**Tests.** `TestDeletionAfterAChangeStampsItsWholeRangeOrIsRefused`, `TestDeletionThatKeepsANewerStampNeedsABase`.
