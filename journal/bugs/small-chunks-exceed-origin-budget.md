# Small chunks exceeded `origin_budget` fourfold

**Found by** an independent tester (a model) of placement.

**Symptom.** An import read 4 to 5 MB/s at a setting of 1 MB/s.

**Cause.** A short download's share stood for one cycle, but was released at its completion, and up to ten extra cycles gave it away again. One worker was always admitted, with any number of downloads.

**Fix.** A finished download keeps its share for one cycle from its assignment, or for as long as the setting needs for its bytes. The exemption is for one download, and for a worker that is still downloading.

**Cost.** Such imports now run at the setting, or somewhat below: 0.8 MB/s in that case.

**Tests.** `TestOriginBudgetHoldsForSmallChunks`.
