# A repeated --fields kept only the last list

**Found by** an independent tester (a model) of filters.

**Symptom.** `chunksched query --fields a --fields b` printed only `b`.

**Cause.** Each value replaced the previous one.

**Fix.** The lists are joined, and a repeated name is refused.

**Cost.** None.

**Tests.** `TestRepeatedFieldsFlagSelectsAllFields`.
