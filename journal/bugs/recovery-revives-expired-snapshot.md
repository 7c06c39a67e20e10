# A recovery revived an expired snapshot without its copies

**Found by** an independent tester (a model) of command version 5.

**Symptom.** A version expired in an outage of the archive, and the schedulers lost their disks. `snapshot=N` gave 410, then `chunk_unavailable`, and then rows.

**Cause.** The history continued from the archived start, which preceded the expiry.

**Fix.** [Each recovery ends the history](recovered-history-answers-lost-snapshots.md).

**Test.** `TestRecoveryRevivesNoExpiredSnapshot`.
