# The alert on failing queries omitted two errors

**Found by** an independent reviewer (a model) of the fixes.

**Symptom.** `ChunkschedQueriesFailing` stayed inactive while every query got `no_engine` or `snapshot_behind`.

**Cause.** It lists codes, and those two were taken for errors of the request. A fleet that loses its engines, or a gateway that lags, gives them too.

**Fix.** It counts both. It still omits the 4xx codes that every gateway gives to the same request, such as `scan_limit`.

**Test.** `deploy/alerts_test.yml`.
