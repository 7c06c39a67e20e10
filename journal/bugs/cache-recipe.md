# The manual's recipe for a cache failed after a deletion

**Found by** an independent tester (a model) of a user's first steps.

**Symptom.** After a shorter fork, reading a changed range again gave `range_gap`, so the cache was stuck or lacked the new rows.

**Cause.** Step 2 omitted `allow_gaps=true`.

**Fix.** It has that now, and a test takes its parameters from the manual.

**Cost.** None.

**Tests.** `TestRecipeOfTheManualKeepsACacheCurrent`.
