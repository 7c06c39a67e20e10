# A long path in a filter ended a gateway

**Found by** an independent tester (a model) of guards.

**Symptom.** 32 requests with 15,000 nested names took 3 GiB.

**Cause.** Each level stored its joined prefix, which is quadratic.

**Fix.** A path has at most 64 names, and is joined only for an error.

**Cost.** Deeper fields cannot be filtered.

**Tests.** `TestLongFilterPathIsRefused`, `FuzzFilterTakesLinearMemory`.
