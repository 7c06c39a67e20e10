# An old worker falsified rows beside upgraded holders

- **Found by:** a review by a model; an independent tester (a model) reproduced it.
- **Symptom:** With one worker on b376605 and an edited copy, 54 to 95 of 300 answers were wrong.
- **Cause:** Replica choice ignored whether a worker sends proofs.
- **Fix:** A read, its hedges and its replacements skip unproven replicas until each proven one has failed, or is both silent and suspect.
- **Cost:** Early in an upgrade from b376605, a chunk's only upgraded holder gets all its reads, up to its limits.
- **Test:** `TestOldWorkerIsReadOnlyAfterAllUpgradedOnesHaveFailed`.
