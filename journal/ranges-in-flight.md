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
