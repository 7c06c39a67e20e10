# Open: a drain does not end if one operator would remain

**Found by** a developer (a model).

**Symptom.** Only the other holder's operator has space for a drained worker's replica. The copy is made, but the drain does not end.

**Cause.** `keepsOperators` refuses a retirement that takes a chunk from two operators to one.

**Why it stays.** With one operator, every engine query of the chunk fails with `no_agreement`. Accepting that operator's answer alone would let it forge the answer. So the drain can end only by breaking reads or their verification, and waiting is the least harm. The README and docs/planner.md said only that a drain repeats an operator; both now state this rule.

**The conflict.** P11 says that no work is postponed without limit. The manual also says that a drain never takes a chunk from two operators to one, and that `worker leave` returns only when it is safe. If no second operator has space, every placement without the draining worker has one operator, so no implementation keeps both. The first two tests below have the same fleet and opposite assertions. Safety takes precedence, also without engines: one operator's departure would take every copy.

**Tests.** `TestDrainEndsWithOneRemainingOperator` is expected to fail. `TestDrainKeepsTheSecondOperatorUntilAnotherHasSpace` shows that the drain gives its reason, and ends once another operator joins.
