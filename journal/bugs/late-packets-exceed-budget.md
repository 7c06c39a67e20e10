# Late packets of an abandoned range exceeded the budget

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A path held the packets of existing connections for 20 or 30 s. They then arrived beside a full budget from new connections.

**Cause.** An interrupted range is charged for about two cycles.

**Failed attempt.** A silent server's kernel acknowledges a FIN at once, and a path that holds packets delays that too. So the worker kept a second descriptor of each range's socket, and charged the missing bytes in every cycle until the close was answered, for up to a minute. The tester's script then measured 0.94 budgets. But a source that drops off the network answers no close either, and [held every worker's budget](lost-origin-holds-all-budgets.md). That was worse, so the change is undone.

**Open.** Until its packets arrive, such a path equals a lost source, and its ranges can cover the whole budget. A reservation of less does not keep the budget, and one of all of it stops repairs. `TestLatePacketsOfAnAbandonedRangeFitTheBudget` is expected to fail.
