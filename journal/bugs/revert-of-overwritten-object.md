# A revert or restore published a version whose object was overwritten

**Found by** three independent testers (models).

**Symptom.** After an imported object had got other bytes of the same size, the undo exited 0, and `status` listed no wrong object. The chunk was lost with its holders.

**Cause.** The former version's check stood for the object, so only its size was compared.

**Fix.** If the chunk that is replaced has other bytes at the same URL, the leader hashes the object before the decision, and `restore` before it changes anything. So it does for any revert or restore of up to 1 GiB. For a larger one it hashes the object once the version is visible, and `status` lists it. It passes through the state of an adopted object, which `Apply` does not mark as verified, so a failover loses nothing. A hash before every revert was rejected: undoing a large import would take hours.

**Cost.** One read of each imported object that returns within the retention. Up to 1 GiB, the undo waits for it, for at most 5 s: in the simulator's three sites, the revert of a 500 MB chunk takes 2.0 s instead of 1.4 s. The origin's attestation of the SHA-256 replaces that read.

**Limit.** Hashing after the publication breaks no promise: the version still needs its floor of verified copies, readers get the right bytes, and `status` lists the object, as it would one that is overwritten later.

**Tests.** `TestCorrectionThatOverwroteItsObjectCannotBeUndone`, `TestUndoPublishesNoObjectThatWasOverwrittenWithTheSameSize`, `TestRevertedObjectIsHashedBeforeItsPublicationOrElseAfter`.
