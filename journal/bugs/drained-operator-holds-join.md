# A drained operator held a join forever

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** The workers of one of three operators were drained, and kept running. A chunk stayed in parts with two whole copies.

**Cause.** The join waited for every operator with a worker that is not dead, although a draining worker gets no copy.

**Fix.** A draining worker counts only while it has an unretired record of the chunk or of a part. The join thus retires no part of an operator that lacks a whole copy. The rule belongs to command version 5.

**Test.** `TestJoinEndsOnceTheOtherOperatorsAreDrained`.
