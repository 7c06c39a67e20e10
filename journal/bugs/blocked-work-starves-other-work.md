# One dataset's blocked changes starved the others

**Found by** two independent testers (models), of guards and of placement.

**Symptom.** A one-row append stayed queued on an idle fleet, behind 10,000 changes that could not fit, or 40 that needed a stalled worker.

**Cause.** Both bounded scans began with the same blocked items in every step.

**Fix.** Postponed changes are retried in turn, with their own share of a step. The limits on started changes and on blocked demands apply to each dataset. A second scan resumes behind the blocked demands, which also frees repairs that queued behind those for one slow operator.

**Cost.** A step examines eight more blocked demands of each queue, and skips the others in linear time.

**Tests.** `TestChangesThatCannotFitDelayNoOther`, `TestDemandsForAStalledWorkerDelayNoOtherDataset`, `TestRepairsForASlowOperatorDelayNoOtherRepair`.
