# The refused rerun of an import was partly committed

**Found by** an independent tester (a model) of the clients.

**Symptom.** An outage failed an import, and a forced put corrected one of its ranges. The rerun's dry run succeeded. The rerun was refused, but published the other chunks.

**Cause.** No dry run had the import's beginning.

**Fix.** The validation of a rerun sends it, and so does `--dry-run`. The leader applies it to a copy of the tombstones. After a refusal, the client records the beginning of each chunk, because no submission does.

**Cost.** One more small call for each batch of a rerun. A change during a first run, or after the validation, can still refuse only a part of an import.

**Test.** `TestRefusedRerunOfAnImportCommitsNothing`, `TestDryRunWithABeginningPredictsTheSubmissionAndRecordsNothing`.
