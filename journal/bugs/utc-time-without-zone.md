# A filter on a time in UTC required `Z`

**Found by** an independent tester (a model) of readers, before any release had it.

**Symptom.** `where=FIELD:12:00:00` worked in v0.4.0, and gave `wrong_type` once answers had the `Z`.

**Cause.** One layout served both the answer and the filter.

**Fix.** The filter accepts both spellings.

**Tests.** `TestTimesAreExactOrRefused`.
