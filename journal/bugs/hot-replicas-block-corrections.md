# Extra replicas took the space of corrections and repairs

**Found by** an independent tester (a model) of the core.

**Symptom.** In a fleet of 12 workers that was 75% full, a correction and repairs waited for as long as 12 chunks stayed hot.

**Cause.** Extras grew until no chunk fitted, and only cooling removed them.

**Fix.** They get at most half of the space that the floors leave, and less while a waiting change needs more. Beyond that limit, all shrink in proportion.

**Cost.** Hot chunks get fewer replicas in a fleet that they could fill.

**Test.** `TestExtraReplicasYieldTheirSpace`.
