# Timers that survive leader changes

**Problem.** Every leader change, silent follower or pause renewed a 10 s grace period in which no worker became suspect and nothing was deleted. A leader change every 8 s therefore kept a crashed worker alive for ever. Retention was counted in process memory, so rolling restarts reset it.

**Options.**

| option | result |
| --- | --- |
| A shorter grace period | Not built: it moves the failing period from 10 s to 6 s. |
| Each follower tracks silence | Not built: a follower hears only a third of the nodes, and loses that at a restart. |
| Commit every heartbeat | Not built: 1,000 log records a second at 2,000 workers. |
| Barriers carry the silence of overdue nodes, and grace adds a constant to each timeout | Chosen. The list is empty in a healthy fleet. |

Retention and a suspect worker's silence use the state's committed elapsed time. The start of a mass failure is derived from the suspects' silence, so it needs no timer. The separate rule that bounded an overload became a case of the same formula.

**Measured** in `TestTimeoutsExpireDuringRecurringDisturbances`, default settings, rounded up to the disturbance's period:

| disturbance | suspect after | dead after |
| --- | --- | --- |
| none | 6 s | 120 s |
| follower silent 4 s in 10 | 10 s | 140 s |
| leader change every 8 s | 24 s | 144 s |
| leader change every 3 s | 24 s | 210 s |

Each term loses the time after its last barrier, so terms shorter than one heartbeat interval count nothing.

**What failed.** With a follower's period equal to the grace period, each grace ended at the instant at which the next began. Its age restarted, and no cycle ran in between, so deletions still starved. A gap now ends a grace period only if a cycle fits into it.

**Returning workers.** Gateways probed a dead worker every 32 s and reported it unreachable meanwhile. Dropping such reports would let a worker that only gateways cannot reach alternate between dead and alive. Instead, evidence counts only from a gateway that has applied the commit of the worker's return, at which the gateway forgets what it knew. The release from quarantine uses the same rule.

**A site lost with its scheduler.** On separate machines its workers became suspect after 13.3 s, because of the grace period, and a rewrite took 87.9 s. Making every worker overdue after 6 s of silence failed `TestSchedulerFaultCausesNoRepair`: a paused follower started last-copy repairs. Only workers with downloads now become overdue then, so that those get a spare.

**A restore's wait for inventories** had no timeout: one worker that restarted every 2 s, or never finished its inventory, kept it running for a simulated hour. Its timer now travels in the barriers too. A fixed timeout was rejected, because recording 15 million replicas alone takes 2,500 cycles. So was one that runs during a mass failure: it would have expired when the fleet returned, and published empty replica lists. The first fix held reports back after the timeout until the planner was idle, and hung in 3 of 5,000 random simulations. The timeout now ends the restore by itself.
