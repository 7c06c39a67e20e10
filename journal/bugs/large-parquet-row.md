# Slow readers of a large Parquet row ended a gateway

**Found by** an independent tester (a model) of regressions.

**Symptom.** About 400 connections that read nothing of a row of 15 MB exhausted 4 GiB.

**Cause.** A job encoded the row before it reserved memory for it, and the output buffer held a second copy without any reservation.

**Fix.** A batch is reserved before each growth, and until the merge has passed it. A long row passes through the output buffer in pieces.

**Cost.** None measured.

**Tests.** `TestStalledScansOfALargeRowStayWithinTheirMemory`.
