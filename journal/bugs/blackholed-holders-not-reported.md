# With infrequent reads, holders behind a link that drops packets were not reported

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Two of five gateways could reach no holder of a chunk, and read it every 6 s with a timeout of 3 s. In 9 of 11 runs there was no extra replica and no warning within 42 to 80 s.
- **Cause:** A read repeats a dial that times out until its attempt ends, so the timeout reached nobody. A read whose client had left recorded nothing, and so started no probe.
- **Fix:** The pool reports the timeout of a read's dial to the selector, even after the read has ended, unless the worker has answered meanwhile. The worker then counts as unreachable until a probe succeeds.
- **Test:** `TestSilentHolderIsReportedAfterItsOnlyReadHasEnded`.
- **Cost:** A gateway that was paused during a dial tries that worker last until the next probe.
