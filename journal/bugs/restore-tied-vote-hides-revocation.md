# A revoked worker's own vote hid its revocation after a restore

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** With one operator and one volunteer that was revoked after the backup, the volunteer was admitted again, and `status` gave no warning.

**Cause.** The revoked worker counted as the second witness, so the vote was conclusive, although every other witness reported the name. A second restore also cleared the warning, after the nodes had discarded the names.

**Fix.** A node that is reported as revoked does not count against any name. The vote is inconclusive unless more of the remaining witnesses oppose the name than report it. The warning outlasts a further restore.

**Cost.** One operator that reports nearly all others as revoked causes the warning, so that only the administrator of `init` can complete the restore. It cannot revoke a name.

**Test.** `TestRevokedWorkersCannotOutvoteTheirOnlyWitness`.
