# One object that could not be deleted stopped `origin gc` for good

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Every run failed on its first page.

**Cause.** The first error ended the call before it had forgotten the deleted objects.

**Fix.** Each page forgets what it has deleted. A lasting refusal travels in the cursor and fails the run after the last page, so older clients continue too.

**Cost.** None.

**Tests.** `TestOriginGCContinuesAfterARefusedObject`.
