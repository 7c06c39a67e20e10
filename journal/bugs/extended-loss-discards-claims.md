# `recover` discarded the claims of a rollback to a fill

**Found by** an independent tester (a model) of the rollback's detection.

**Symptom.** The archive was rolled back to a copy from during a fill, and new schedulers refused the workers of v0.4.0 for their later epoch. `recover` reported no loss, and replaced rows were served.

**Cause.** The seal above the workers' epoch extends the loss, which changes its number and so its [tag](rollback-to-the-time-of-a-fill.md). The workers' epoch then also preceded the loss, so their sequences were cleared.

**Fix.** The epoch ends give every number that the last loss had before an extension, so no format changes. Only an unfinished recovery is extended, and it announces no sequence. A tag of such a number is therefore a claim, whatever the worker's epoch is, until a further loss is accepted.

**Tests.** `TestExtendedLossKeepsTheClaimsOfARollbackToAFill`, and for the opposite fault `TestExtendedLossIsNoRollbackForWorkersOfTheLostHistory`.
