# Late packets of an abandoned range exceeded the budget

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A path held the packets of existing connections for 20 or 30 s. They then arrived beside a full budget from new connections.

**Cause.** An interrupted range is charged for about two cycles.

**Failed attempt.** A silent server's kernel acknowledges a FIN at once, and a path that holds packets delays that too. So the worker kept a second descriptor of each range's socket, and charged the missing bytes in every cycle until the close was answered, for up to a minute. The tester's script then measured 0.94 budgets. But a source that drops off the network answers no close either, and [held every worker's budget](lost-origin-holds-all-budgets.md). That was worse, so the change is undone.

**In the benchmark.** On an overloaded machine, `chaos.yaml` measured 1.11 budgets in about one run of four. The benchmark's process is the workers' proxy. If it stalls, it forwards a request that the worker has abandoned, and sends the first 16 KiB to the closed connection beside a full budget. Fourteen pauses of that process, of 1.0 to 1.6 s, gave six such violations, of up to 1.16 budgets. The bytes do cross the link, so the measurement stays.

**Second failed attempt.** An interrupted range stayed charged for one more range timeout, instead of one cycle. The same pauses then gave no violation in one run. But every timeout idles the budget for that long: beside a silent origin, a repair took 33.6 s against a limit of 30 s, uploads got 6.5 MB instead of over 8 MB, and five tests of `workercore` failed. Any bound only moves the delay at which the excess appears, so packets that are 30 s late would still exceed the budget. It was not kept.

**Open.** Until its packets arrive, such a path equals a lost source, and its ranges can cover the whole budget. A reservation of less does not keep the budget, and one of all of it stops repairs. `TestLatePacketsOfAnAbandonedRangeFitTheBudget` is expected to fail.
