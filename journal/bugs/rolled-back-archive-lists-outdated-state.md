# `token list` and `origin gc --dry-run` answered from a rolled-back archive

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** While a recovery waited for the workers, a revoked invitation was listed as open, and a live object as garbage. No join or deletion was possible, because both need a commit.

**Cause.** Neither read checked that the nodes had been heard.

**Fix.** Both use `CheckArchiveIsCurrent`, like the reads of chunks. So they wait during a recovery.

**Test.** `TestRolledBackArchiveListsNoInvitationsOrGarbage`.
