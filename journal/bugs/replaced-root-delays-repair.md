# A chunk stayed unavailable after its false root was replaced

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** Reads failed for another 118 s.
- **Cause:** The false root had failed every honest download, so the planner had postponed the repair for `repair_delay`.
- **Fix:** The replacement of a root ends the postponement, and clears the version's failures.
- **Cost:** None.
- **Test:** `TestReplacedRootEndsThePostponementOfARepair`.
