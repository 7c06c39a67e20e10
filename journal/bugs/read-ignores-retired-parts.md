# A read failed beside live parts once its whole copies were down

**Found by** an independent tester (a model) of placement.

**Symptom.** `snapshot=N` gave `chunk_unavailable` after the three whole copies had crashed, although each part of N had a running holder.

**Cause.** A read changed from a part to a whole copy, and never back.

**Fix.** One `fallbackStream` changes to the other form at its offset, in both directions, for as long as the parts are retained.

**Test.** `TestReadOfFailingWholeCopiesContinuesOnRetiredParts`.
