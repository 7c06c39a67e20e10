# Deltas, steps and detours in a mass failure

## Problem

At full size, a gateway spent a quarter of its CPU time on deltas after a mass failure, and a seventh on rewrites of its snapshot file. The last gateways served a change up to a minute late.

The plan was to send a worker's silence as one entry. **It already was one.** The bulk came from what follows a death:

| event, for each replica | before | now |
| --- | --- | --- |
| silence, death or return by itself | nothing | nothing |
| repair | two entries: list the new copy, then retire the dead one | one |
| return after the repair | two: list the old copy again, then retire a fuller worker's | one |
| bytes of an entry, computed | about 130, with the chunk's digests | about 15 |

These entries are real placement, so they cannot shrink to one for each worker. The alternative, to repair nothing, is the guard against mass failures, above a third of the fleet.

## Changes

- **`replica_updates`** carries only a version and its workers. With the merged entries, a repair has a seventeenth of the bytes. The snapshot file is rewritten by the bytes of its deltas, so it is rewritten as much less often.
- **A token bucket admits 4,096 such updates in each period of `cycle`.** They take a gateway 5.7 ms (`BenchmarkDelta`, on a loaded machine). Extra cycles could list ten times as many before. A chunk with fewer than two serving replicas, or a part, never waits. A window on the gateways' reports was the alternative; it needs a floor anyway, or one stuck gateway stops all repairs.
- **Reviews stop at three quarters of a step, and emergencies at seven eighths.** Confirmations and their listings could fill each step before its publications and the assignments of changes.
- **A new leader counts the chunks below their floor ahead of its reviews,** 65,536 in each step. It said "still counting" until its planner was idle, which a mass repair never is.
- **A forwarder dials a worker once for all callers, until it answers.** 300 gateways each asked each scheduler to dial each of 192 silent workers: 57,600 dials within 20 s, which matches the measured 3,000 a second. One dial of at most 3 s for each worker makes that 64 a second, computed. A gateway likewise takes one detour at a time, and doubles its pause while the schedulers cannot reach the worker either.
- **A report that completes a download of a small change precedes the reports of repairs** in a step. No test covers that order.
- **New demands are merged toward the nearer end of their queue.** With five million queued, one insertion near the front moved them all, which was 40% of the planner's time. The gain was not measured again.

## A gateway with a tenth of a core

`bench` ran one gateway, ten workers and 10,000 chunks at 1,500 queries/s, and lost three workers. SIGSTOP held the gateway to 10% of one core for 40 s. In one run, at a load average of about 100, its 35 changes had a median of 0.26 s and a worst case of 3.4 s, during 8,900 repairs. The release was not run for comparison. An earlier run at a load average of 390 starved every node, and had 32 s.

**The gateway still did not refuse its excess.** 34 queries timed out after 10 s, and 16,347 expired in the client's queue. That client has 256 connections, so I infer that the gateway never sees a queue long enough to count as an overload. Admission is unchanged.

## Not measured

Unit tests count the entries, the steps and the dials. No run at full size has repeated the measurement. A gateway's control stream still has no priority over its queries: Go has none, and only the admission limit keeps the run queue short.
