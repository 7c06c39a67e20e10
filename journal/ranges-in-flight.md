# Downloads that use the whole budget at any distance

## Problem

With one range in flight, the budget B idled for a round trip in each cycle: 500 MB at 50 GB/h took 54 s at 180 ms, not 36 s.
P5 is checked on arrival, in every sliding cycle. With no knowledge of the delay, B per (cycle + round trip) is the most that is
provably safe. Anything faster assumes something about the delay.

## Options

`BenchmarkDistantDownload` runs a real worker and the kernel's TCP over a TUN device that delays and shapes packets. This kernel has
no netem, and refused CUBIC in a namespace, so all figures are with BBR. CUBIC restarts slow start after idle periods, and may be slower.
The machine was busy. Peak is the most TCP payload in any second over B, with TLS and HTTP framing. Single runs, 180 ms, first byte after 50 ms, 1 Gbit/s:

| Design | Seconds | Peak | Requests |
| --- | --- | --- | --- |
| one range in flight (released) | 53.6 | 0.94 | 174 |
| one stream, read at the budget's rate | 37.7 | **1.30** | 1 |
| ranges of B/16 to 2 MiB, requested one delay ahead | 41.1 | 1.003 | 509 |
| all ranges B/16 | 40.8 | 1.002 | 577 |
| B/32 once the source is known to be distant | 40.2 | 1.001 | 1,000 |
| B/32 from the start; ledger resolution of cycle/256 | 40.1 | 1.002 | 1,153 |
| **margin of 1/32 of the delay, not 1/16** | 39.7 | 1.005 | 1,153 |

The stream is fastest and cheapest, but the kernel's buffers decide what crosses the wire. It breaks P5 here, and would by far more on a
low budget. It stays in the benchmark. The ranges cost $0.0005 a chunk at $0.0004 per 1,000 requests, beside $0.025 of egress.

Two alternating runs, before B/32 was extended to 90 ms:

| Round trip, first byte, link / budget | Released | Now |
| --- | --- | --- |
| 2, 50, 9 | 39.0, 39.7 | 36.8, 37.9 |
| 90, 50, 9 | 44.0, 44.1 | 38.3, 38.8 |
| 180, 50, 9 | 53.6, 53.7 | 39.7, 40.2 |
| 2, 50, 1.5 | 42.6, 42.5 | 38.1, 38.6 |
| 90, 50, 1.5 | 52.0, 54.3 | 40.2, 39.3 |
| 180, 50, 1.5 | 62.1, 58.7 | 40.1, 40.1 |
| 2, 200, 9 | 48.1, 49.4 | 36.9, 38.0 |
| 180, 200, 9 | 62.8, 62.9 | 40.0, 40.6 |

What is left at 180 ms: 1.7 s of handshake and slow start, and in each cycle the wait for one whole range to be free, plus the margin.
A proven copy from a peer with the same budget, on loopback, took 37.3 s and no origin request.

## Wrong guesses

- The lowest delay seen is no lower bound. With it, P5 failed in 490 of 800 simulated seeds that have jitter. Waiting for 16 samples and
  subtracting four times their spread gave no violation in 1,500 seeds, nor in 400 with the final margin. It remains an estimate: a source that
  suddenly becomes faster can exceed the budget once on the wire, by at most half. The worker reads and writes nothing early even then.
- I expected a warm connection to deliver a range in one burst. BBR spread 868 kB over 100 ms on a 1 Gbit/s link.
- Sizing ranges only as a share of B gave 1,000 workers at 55 kB a cycle 32 connections each, and the fleet run ran out of descriptors.
  A plain floor of 256 KiB then lost up to 29% at 1 MB a cycle, in remainders too small to request. So only the splitting has that floor.

The estimated delay broke P5, and [download-budget.md](download-budget.md) has the rule that replaced it.

## Sixteen connections

At 180 ms a download took 41.5 s, and [the limit](download-budget.md#the-limit) with two handshakes is 38.4 s. I had blamed the origin's delay, which is already in that limit.
A trace showed that the body of every range took 94 to 98 ms. BBR paces a connection at 2.89 times the most that it has delivered in a round trip,
so ranges of equal length take round trip / 1.89, whatever that length is. They are faster only on a connection that has carried a longer range.

So a download has at most N ranges in flight, of up to B/N each. Single runs at 180 ms, from assignment to copy, while the host took at most 1% of the CPU time:

| N; shortest range | Seconds | Requests |
| --- | --- | --- |
| no limit; all B/32 (before) | 41.4, 41.5 | 1,153 |
| 16; B/32 | 41.1 | 1,028 |
| 12; B/48 | 40.4 | 1,364 |
| 16; B/64, but up to B/8 | 41.2 | 1,556 |
| 16; B/53 | 40.6 | 1,610 |
| the same with the bound on early bytes, as in the rows below | 40.4 | 1,622 |
| 12; B/48 | 40.8 | 1,405 |
| **16; B/64** | 40.2 | 1,860 |
| 24; B/96 | 40.1 | 2,618 |
| 32; B/128 | 40.1 | 3,267 |

It costs 60% more requests from a distant source. With Reno, which does not pace, it **loses** 0.3 s (39.9 to 40.2 s), probably to the longer slow start.
When the host took 40% of the CPU time, it took 41.5 s. `docs/worker.md` has the other links; the earlier ranges took 38.6, 39.8 and 41.6 s, 39.7, 40.4 and 41.5 s, and 44.1 and 47.1 s for its three rows.

## Low budgets

At 55 kB a cycle, 1 MB needs 19 requests. On a busy machine the pieces of one range fell into several buckets of cycle/256, and returned as several ranges.
Such a budget now has 16 buckets. The worker's timer also follows a deadline that moves later; by reading, it fired once too early for each range.
Both changes together, with the settings of fleet-1000.yaml and 100 workers on four cores, in three alternating runs:

| | before | now |
| --- | --- | --- |
| requests for each MB from the origin | 28.0, 31.2, 38.9 | 19.6, 19.8, 19.6 |
| from peers | 35.0, 34.2, 31.0 | 26.1, 22.0, 22.5 |
| workers' CPU seconds for their start and the initial fill | 29.7, 36.2, 32.6 | 26.0, 27.7, 24.5 |
| their context switches, thousands | 435, 487, 608 | 363, 368, 387 |
| median correction, s | 3.75, 3.86, 3.77 | 3.82, 3.74, 3.75 |
| worst correction, s | 4.5, 4.0, 3.8 | **4.4, 5.3, 4.8** |

Five workers crash in each run, which probably decides the worst of its ten or so corrections. I did not trace that.
