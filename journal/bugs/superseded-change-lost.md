# A correction vanished with the change that superseded it

- **Found by:** three independent testers (models).
- **Symptom:** an acknowledged correction stayed `superseded` after its successor failed, and the uncorrected rows were served.
- **Cause:** an unstarted change ended at its successor's submission.
- **Fix:** at command version 3 the successor waits. That alone was tried first, but then a change that can never fit blocked its own correction or deletion. So the planner may start a change that wholly replaces such changes, and they end as superseded in the commit that publishes it. The simulator then found a successor that waited for the base of its patch, which would never be placed; it now waits only for a started one.
- **Cost:** each queued correction of a chunk is downloaded and published in turn. One change supersedes at most 64; a longer chain that cannot fit needs cancellations.
- **Tests:** `TestCorrectionProceedsIfItsSuccessorFails`, `TestChangeThatCannotFitIsSupersededWhenItsReplacementIsVisible`, `TestCatalogMatchesSequentialModel`.
