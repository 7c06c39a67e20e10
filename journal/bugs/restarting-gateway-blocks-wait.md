# A gateway in a restart loop made every `--wait` hang

**Found by** an independent tester (a model) of the core.

**Symptom.** One gateway died every 5 s while it loaded its first snapshot. No change was ever served, and `status` showed no lagging gateway.

**Cause.** Each start reported snapshot 0, and renewed the time that a gateway gets before it counts as lagging.

**Fix.** A process without a snapshot starts on a number that is committed after its report. So it no longer delays a change that was three heartbeat intervals old at its first report. Keeping the former process's deadline was rejected: it would exclude a healthy restart from recent changes too.

**Cost.** During such a loop, `--wait` took 12 s.

**Test.** `TestGatewayInARestartLoopDelaysAChangeForABoundedTime`.
