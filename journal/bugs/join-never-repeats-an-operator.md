# A join below its floor never got its last copy

**Found by** an independent tester (a model) of the fix in join-ends-at-one-copy.md.

**Symptom.** One of three operators was dead while a chunk was in parts. It stayed in parts with two whole copies, although eight workers were idle.

**Cause.** That fix made the join wait for as many copies as the floor, but the planner never repeated an operator for a join. Its test assigned the copies itself.

**Fix.** A join with fewer copies than its floor repeats an operator once every operator with a worker that is not dead has a copy or a download.

**Cost.** If the missing operator returns, a further download moves the repeated copy to it.

**Test.** `TestJoinRepeatsAnOperatorOnceTheOthersAreDead`.
