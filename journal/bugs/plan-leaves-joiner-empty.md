# `plan` left a joiner empty when joiners uploaded to each other

**Found by** a developer (a model) who gave the test fleet the current feature level.

**Symptom.** The forecast moved 29 chunks for each joiner instead of 54.

**Cause.** The model was wrong, not the planner. Its fixed order gave a worker's whole budget to its uploads, so the planner penalized the stalled download. Idle workers sent no report, so the penalty never ended.

**Fix.** The order alternates, and idle workers report once in each repair delay.

**Cost.** Those reports.

**Tests.** `TestAddedWorkersFillAtTheirBudget`.
