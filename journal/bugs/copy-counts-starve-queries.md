# The leader's reads of copies starved queries and bypassed the budget

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** During the import of 64 overwritten objects, a query of another dataset took 34 s instead of 0.4 s, and workers sent each copy twice. A dry run took 21 MB in 0.1 s from a worker with a budget of 2 MB/s.

**Cause.** A worker treated each read of a scheduler as an audit, which has priority and is not charged. The leader ran 64 counts at once, and hedged each request after 3 s, even while its bytes arrived.

**Fix.** The leader marks these reads with `Chunksched-Copy-Read`, and the worker limits them like uploads to other workers. The leader counts at most four copies at once, and hedges only a silent holder. Its timeout allows for the wait for the budget.

**Cost.** Such a count proceeds at the worker's budget. Workers of v0.4.0 ignore the mark, so only the limit of four protects them.

**Tests.** `TestSchedulersReadOfACopyIsChargedAsAnUploadToAPeer`, `TestReadOfACopyIsHedgedOnlyIfItsHolderIsSilent`.
