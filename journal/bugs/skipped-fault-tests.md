# CI skipped fault tests silently

- **Found by:** an independent reviewer (a model) of the tests' history.
- **Symptom:** Tests that lacked permission to trace or mount, or eight cores, were skipped. CI ran one of nine open-loop scenarios, and none of the three named failures.
- **Cause:** `CHUNKSCHED_REQUIRE_PROGRAMS=1` covered only programs.
- **Fix:** It now makes those tests fail, and enables the three scenarios at full size. `.ci/open-loop` runs all nine open-loop scenarios with real packet loss. It enforces every rule but the four that depend on speed, which it logs.
- **Cost:** CI needs 32 cores, and several minutes more. The longest simulation takes 5.6 minutes of CPU time on a busy machine.
- **Test:** `TestNamedFailuresDoNotOccurAtFullSize`.

`surge` with seed 2 failed two engine queries after agreement became the default: two of a chunk's three holders were killed. `surge`, `restarts` and `partitions` now send `require_agreement=false`, which is the query that they were written with.
A first trial with all nine at once, on a busy machine, failed `flood`: the test's own process reached 20,000 open files.
