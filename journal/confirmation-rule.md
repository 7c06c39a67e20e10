# Confirmation rule

## Problem

A change may become visible only when its replicas are really on disk (P3). Reports travel from a worker through any scheduler to the leader, and can be lost (follower dies, leader changes, cycle is fenced), delayed, or describe a disk that has since been swapped. The closest peer confirms a whole assignment at once and waits for 90% of the fleet, so one slow download anywhere delays every correction: 20 to 40 minutes against a floor of 36 s.

## Options

| option | cost | outcome |
| --- | --- | --- |
| Confirm whole assignments, publish at the watermark | the slowest download of a quorum: a joiner's queue is hours long | rejected on arithmetic, not built |
| Per-replica events with acknowledgements and a retransmit queue | an acknowledgement path through the forwarding scheduler, and a queue that has to survive failover and reconnection; a separate inventory message that needs its own paging | rejected on paper, not built |
| Full inventory in each report | 300 IDs × 2,000 workers every 2 s: 300,000 lookups a second on the leader for no news | rejected on arithmetic |
| Per-replica *differences* from the applied assignment, repeated until resolved | an idle report is about 40 bytes; the assignment delta is the acknowledgement | chosen |

With differences, the inventory at start is the same mechanism: the worker gets its full assignment, whose checksum it verifies, and reports what is absent and what is unknown. That is a full inventory, diff-encoded. It pages for free (`truncated`), and the worker is marked reconciled only by a report with no such difference.

## What the simple form gets wrong

Repetition makes stale reports routine, so each needs a guard. Each of these is a test in `internal/state/replica_test.go`.

1. *Confirmed, dropped, assigned again, old report arrives.* The guard is `applied >= Since` of the record, and the incarnation. I use the commit of the record's latest state, not of its assignment: stricter, and it costs nothing because the report repeats.
2. *An unknown copy has no record to compare with.* A delayed "I have version 7" after version 7 was recorded, dropped and forgotten would create a retired record of nothing, which the planner would list again at no cost. The guard is a per-worker `LastRemoval` number.
3. *Cancelling a download is not a delete order.* The download may have finished, or the worker may hold an old copy that a covered snapshot lists. So there is a state that the initial design does not name, `cancelling`: the worker removes a partial file only, and a complete one becomes retired with a fresh retention. It also keeps the capacity charged until the worker answers.
4. *A dead worker's unlisted records are forgotten*, or they would never go away. So a worker that returns without having restarted must take its inventory again before it gets downloads (P7).

## Latency

The leader puts confirmations first in a cycle, and the planner treats them as done, so the last confirmation and the publication share one commit. Two commits would cost one more cycle, 1 s of a 45 s target. In the planner's test a 10-cycle chunk is visible after 11 cycles.
