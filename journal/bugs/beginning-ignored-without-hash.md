# A submission's `beginning` was ignored without two other fields

**Found by** an independent tester (a model) of the clients.

**Symptom.** A JSON submission passed on the `beginning` of `ListChanges`, as documented, and undid a later correction.

**Cause.** The field counted only with `importHash` and `elapsedMicroseconds`.

**Fix.** It counts alone. The scheduler derives a missing hash from the chunks and ranges.

**Test.** `TestBeginningOfASubmissionNeedsNoOtherField`.
