# One failed hard link left a revert pending

**Found by** an independent tester (a model) of the core.

**Symptom.** After one failed `link(2)` on one holder, a revert stayed pending, and gateways kept serving the rows that it should remove. An import of a replaced version's bytes under a wrong range, whose link the worker rejects, never failed and blocked its keys.

**Cause.** The leader kept a report for its next cycle only if it had complete, absent or unknown copies. So it never proposed `CHARGE_LINK`, for which the worker and the planner both waited. This was a regression of [the fix that added that operation](failed-link-is-uncharged.md).

**Fix.** A report with a failed link is kept too.

**Test.** `TestReportWithOnlyAFailedLinkChargesTheCopy`. The tester's script, which injects EIO or EPERM into real workers, now sees the revert end after 0.2 s. That import fails as quickly.
