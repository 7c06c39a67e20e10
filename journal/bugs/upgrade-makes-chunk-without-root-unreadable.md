# After an upgrade from v0.1.0, chunks were unreadable while the origin was down

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** Reads gave `root_unknown`, although every holder ran.

**Cause.** Gateways read nothing without a Merkle root, v0.1.0 stored none, and the leader hashed only the origin's object.

**Fix.** If that check fails, the leader hashes a holder's copy, and takes its root if it has the chunk's SHA-256. The origin's object stays unverified, and is checked again.

**Cost.** One upload of each such chunk by one of its holders. It is unreadable until then.

**Test.** `TestChunkWithoutARootIsReadableAfterAnUpgradeWithoutItsObject`.
