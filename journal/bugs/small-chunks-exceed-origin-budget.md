# Small chunks exceeded `origin_budget` fourfold

**Found by** an independent tester (a model) of placement.

**Symptom.** An import read 4 to 5 MB/s at a setting of 1 MB/s.

**Cause.** A short download's share stood for one cycle, but was released at its completion, and up to ten extra cycles gave it away again. One worker was always admitted, with any number of downloads.

**Fix.** A finished download keeps its share for one cycle from its assignment, or for as long as the setting needs for its bytes. The exemption is for one download, and for a worker that is still downloading.

**Cost.** Such imports now run at the setting, or somewhat below: 0.8 MB/s in that case.

**Tests.** `TestOriginBudgetHoldsForSmallChunks`.

**Regression**, found by an independent tester (a model) of these fixes. The exemption needed a sum of zero, which one small append in each cycle prevented, so a chunk above a cycle's budget waited without limit. It now applies while no download from the origin is running and the finished ones leave some of the budget. That download keeps its share for their bytes too, so the mean rate holds. Downloads that overlap without any pause can still delay such a chunk, as in v0.4.0. Tests: `TestAppendsStarveNoLargerChunkUnderAnOriginBudget`, `TestOriginBudgetHoldsForChunksThatDoNotDivideIt`.

**Open.** `TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget` is expected to fail: appends that use 30% of the setting delay the larger chunk until they pause. A fix must reserve the budget for a waiting chunk, which delays the appends. It was not tried.
