# A drain repeated an operator while another was briefly silent

**Found by** an independent tester (a model) of placement.

**Symptom.** After 10 s, 6 of 20 chunks were on two operators.

**Cause.** The rule was dropped as soon as no usable worker met it.

**Fix.** A drain waits up to 30 repair delays while a member of another operator has the capacity. A repair does not wait, because its copy removes no operator.

**Cost.** Such a drain takes longer.

**Tests.** `TestDrainWaitsForABrieflySilentOperator`.
