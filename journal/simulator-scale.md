# The simulator with parts, and at 45 million replicas

All times are single runs on a machine with a load average of 20 to 100.

## The first attempt at dense.yaml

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

The change of 100,000 chunks is one delta of tens of megabytes:

- `SendDeltas` decodes it for each of 300 gateways. They could share one message.
- A scheduler's link is one queue, so 100 copies delay its workers' assignments by far more than their silence timeout. They reconnect, and their full assignments join the same queue.
  TCP would share the link. Each stream needs its own queue, served in turns of about 64 kB, with fragments that keep a gateway's stream alive.

One consequence is real: each 10 MB of a delta takes 8 s to reach 100 gateways through 1 Gbit/s, and corrections wait behind it.
The mass repair would take about 30 minutes more, if it scales from the tenth. Its profile is flat.

## The second attempt

Both were built, and the diagnosis held: the large change passes with 15.8 GB. Each stream has at most one piece of 64 kB in the link's queue, so the existing queue serves them in turns.

A cheaper proxy, with all 3,000 workers and a tenth of the chunks, showed that inserting demands into their sorted queue was half of the planner's time in a mass repair. A step now merges its new demands at once.
That merge is 7% of the simulator's thread at full size. The rest is flat, at about 0.5 ms for each repaired replica, of which the planner has a third.

**The full run has not finished.** I stopped it after 40 of its 105 simulated minutes, so it has no repair p99 and no verdict of the checks. Both columns are single runs at low priority, with a load average of 60 to 300.

| | target | full size, at 6de211e3 | a tenth, at 11deb199 |
| --- | --- | --- | --- |
| wall time; of that, the preload | 20 min | **over 53 min**; 10 min | 3.9 min; 26 s |
| resident memory | 24 GB | 23.3 GB so far | 2.7 GB |
| the large change | 120 s | **130 s** | **135 s** |
| correction p99 | 5 s | **at least 6.5 s** | 3.5 s |
| repair p99 | 2,400 s | | 1,950 s |

The hour has about 5,000 corrections, and 179 had taken over 5 s; the 50th slowest took 6.5 s. They fall into three groups:

- 6 waited 6 to 8 s, just after the large change was submitted.
- 34 waited up to 25 s, and one 103 s, and were served together with the large change. Its delta has 200,000 whole chunks, by estimate 22 MB, for each of a scheduler's 100 gateways. I attributed the whole 25 s to the link without measuring it.
  That was at least partly wrong: a later change of the planner's review queue cut a stall after that publication from 15 s to 4 s. Sending only the ID of a replaced chunk would halve the delta, and was not built.
- Nearly all others followed the failover during the mass repair, and continued for a quarter of an hour. Their cause is unknown. The tenth does not show them.

Starting the workers' cores in parallel would save about a minute, and was not built. No change that I found comes near the factor of three that the time target needs.

## Parts make a run slower

A correction of 500 MB is about 120 downloads and three joins of 265 ranges each. Transfers are half of all events.

| CPU seconds | before links | without parts | with parts |
| --- | --- | --- | --- |
| f3-stale-gateways.yaml, 8 minutes without events | 20, 21 | 28 | 35 |
| the same, with two pieces between peers delivered as one | | 27 | 34 |
| the same, and all flights of a slow start together | | 25 | 33 |
| f2-laggards.yaml, 10 minutes | 16 | | 50 |

**Wrong guess.** I expected the pieces to split each cycle's range, and coarser ones to halve the time. They gained 2 to 10%, and rounding arrivals to 1/16 cycle 3 to 16%. Neither was kept.

For a while the tests of F2 and F3 therefore ran in parts for only 45 minutes. [simulator-speed.md](simulator-speed.md) has what restored their full length.

## What the checks of parts found

- A version that was split before a recovery was never assigned afterwards. P11 showed it in 7 of 800 random clusters.
- In small.yaml, parts raised the slowest correction to 5.6 s, and 7.7 s on real processes: with their joins they take three times the budget.
- Not a fault: a join that lacks an operator keeps its whole copies unlisted. The check of convergence accepts that only if no further operator has space.

Repairs of parts are reported apart, because a join ends them early, and they would lower the repair p99.
