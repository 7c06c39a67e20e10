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
- **Demands are stored in blocks.** With five million queued, one insertion moved half of them, which was 40% of the planner's time. A step of 4,096 insertions now takes 10 ms (`BenchmarkDemandQueueStep`).
- **A lost worker's versions are listed when its turn comes.** Listing 13 million at once took 3.4 s of one commit. A new leader likewise scans only the irregular versions, not the whole catalog five times.
- **The count finds last copies for the sweep.** It is 16 times as fast as the reviews, which need an hour for 13 million replicas.
- **A change's probes have slots of their own.** At full size, the start of the repair delayed a rewrite by 5 s. Every worker then had new copies, which count only after a probe: 1,800 probes of three round trips, 128 at a time, in arrival order. The cause is inferred from that sum and the leader's profile, and the gain is not measured at full size.
- **A join may take twice its transfer time** before its worker is named as faulty. At full size, [joins took 70 s instead of 36](part-transfers.md#joins), and `status` blamed two healthy workers.

## Measurements on real processes

One run each, on loopback at a load average of about 200, unless it says full size.

| case | result |
| --- | --- |
| a site with 8 of 24 workers falls silent, and returns: bytes that a gateway receives from schedulers in 10 s each | 13.1 and 2.8 kB with 5,000 chunks; 13.2 and 2.7 kB with 20,000; idle, 1 kB |
| the leader stops while that site is silent: complete counts in `status` | after 2.6 s, with either number of chunks |
| 20 edits of 20 MB while a quarter of the workers are suspect | at worst 1.9 s |
| full size, the leader and 216 of 2,016 workers stop: new connections on a scheduler in the first 20 s | 250 to 390 a second, before the probes of last copies stopped using all three schedulers |

In that run each scheduler also sent 60 MB/s. They sent 34 full snapshots, and the harness has 33 observers, which always begin with one. So I infer that no gateway needed one.

[A starved gateway](starved-gateways.md) has its own page.

## What remains

The count takes 65,536 replicas in each full cycle. For the 13 million that `scenarios/target.yaml` loses, that is over three minutes, computed.
