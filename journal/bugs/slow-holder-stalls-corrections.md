# One slow holder stalled corrections, and a low budget failed them

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** Corrections of overwritten JSON Lines objects waited for one holder with a low `--upload-limit`, although two others were fast. At `--download-budget 40KB/s`, their reads timed out.

**Cause.** All counts began at the same holder, and stayed there while any byte arrived. A request that timed out lost all its bytes.

**Fix.** The first holder depends on the version. A request that takes over 3 s or ends early passes the turn to the next holder, and its verified bytes are kept.

**Cost.** A count that begins at a slow holder still waits for one request of up to 1 MiB.

**Tests.** `TestReadOfACopyLeavesASlowHolder`, `TestReadOfACopyContinuesAfterTheTimeoutOfARequest`.
