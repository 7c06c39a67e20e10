# The simulator with parts, and at 45 million replicas

All times are single runs on a machine with a load average of 20 to 100.

## dense.yaml does not finish

The target is 20 minutes and 24 GB. A tenth of it, with 300 workers and no parts, took 251 s, with 4.0 GB live and 10.3 GB resident. Its correction p99 was 5.0 s,
the large change took 133 s, and the repair p99 1,930 s.

| live heap at a tenth | MB | change |
| --- | --- | --- |
| snapshots, kept for the grace window | 1,440 | kept only while a gateway has yet to reach them |
| three maps for each disk: files, reference counts and records | 655 | one shared array of 4 bytes for each preloaded replica, and maps of the differences: 198 MB at full size |
| the workers' cores | 840 | none |

The check of P11 took 14% of the time, in map lookups for each unrepaired version. It now merges two sorted slices. Summing the retired bytes took 13% of a short run with parts, and is now incremental.
`sim` also keeps the heap from doubling between collections. The gain in time of each was not measured by itself.

At full size the preload then took 309 s, with 13.7 GB live, of which the workers' cores have 8.4 GB. The first 3.5 minutes took 89 s.
Before the seventh minute the process had 33 GB, and spent 91% of its time applying full assignments. I stopped it.

The diagnosis is by reading, and was not confirmed by a fix. The change of 100,000 chunks is one delta of tens of megabytes:

- `SendDeltas` decodes it for each of 300 gateways. They could share one message.
- A scheduler's link is one queue, so 100 copies delay its workers' assignments by far more than their silence timeout. They reconnect, and their full assignments join the same queue.
  TCP would share the link. Each stream needs its own queue, served in turns of about 64 kB, with fragments that keep a gateway's stream alive.

One consequence is real: each 10 MB of a delta takes 8 s to reach 100 gateways through 1 Gbit/s, and corrections wait behind it.
The mass repair would take about 30 minutes more, if it scales from the tenth. Its profile is flat.

## Parts make a run slower

A correction of 500 MB is about 120 downloads and three joins of 265 ranges each. Transfers are half of all events.

| CPU seconds | before links | without parts | with parts |
| --- | --- | --- | --- |
| f3-stale-gateways.yaml, 8 minutes without events | 20, 21 | 28 | 35 |
| the same, with two pieces between peers delivered as one | | 27 | 34 |
| the same, and all flights of a slow start together | | 25 | 33 |
| f2-laggards.yaml, 10 minutes | 16 | | 50 |

**Wrong guess.** I expected the pieces to split each cycle's range, and coarser ones to halve the time. They gained 2 to 10%, and rounding arrivals to 1/16 cycle 3 to 16%. Neither was kept.

The full-size tests of F2 and F3 ran for over 1,000 s with parts. Each now runs at full length with whole copies, as before, and for 45 minutes in parts.
**Neither has completed a run at full length in parts.** In the short run of F3, the partition of the gateways follows the last correction, and the schedulers' outage is missing.

## What the checks of parts found

- A version that was split before a recovery was never assigned afterwards. P11 showed it in 7 of 800 random clusters.
- In small.yaml, parts raised the slowest correction to 5.6 s, and 7.7 s on real processes: with their joins they take three times the budget.
- Not a fault: a join that lacks an operator keeps its whole copies unlisted. The check of convergence accepts that only if no further operator has space.

Repairs of parts are reported apart, because a join ends them early, and they would lower the repair p99.
