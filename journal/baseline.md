# Baseline

Later versions are measured against the tag `baseline`, commit `376c3d999d285dc1657cd9210dee46d3f7d51174`. It is the first commit that was checked to run the main job end to end. It already has the simulator and the whole planner, which were built side by side with the rest, but no work on speed.

`chunksched bench SCENARIO`, on an otherwise idle 32-core AMD EPYC virtual machine:

| | small.yaml, three runs | fleet-1000.yaml, one run |
| --- | --- | --- |
| violations, wrong answers, failed queries, unfinished changes | 0 | 0 |
| correction p50 | 1.07 to 1.08 s | 4.04 s |
| correction p99 | 1.65, 1.70, 1.74 s | 6.04 s |
| correction p99.9 | the same (27 samples) | 6.34 s |
| repair p99 | 4.08, 4.69, 5.19 s | 26.5 s |
| move amplification | 1.26, 1.33, 1.36 | 1.03 |
| max / mean fill | 1.10 to 1.11 | 1.03 |
| budget use, disk use | 0.98, 0.71 | 0.99, 1.00 |
| queries | 11,113 | 19,319,171 |
| query p50 | 1.4 to 1.5 ms | 16 ms |
| query p99 | 3.2 to 3.4 ms | 3.5 s |
| cycle p99 | 0.4 to 0.8 ms | 4.6 ms |
| CPU of the whole run | 77 to 85 s | 15,881 s, 28 cores on average |

At 40,000 queries/s the machine is saturated: about 750 µs of CPU a query. That is the cause of the query latency, and the first thing to fix.

In small.yaml two workers join and one leaves a fleet of 16, so the joiners are filled by balance moves, which the required bytes do not count.

## Later

One run of fleet-1000.yaml at a405642, on the same kind of machine, took 14,297 CPU seconds: correction p99 4.18 s, repair p99 19.0 s, query p50 1.3 ms and p99 29 ms. Those were single runs. [docs/performance.md](../docs/performance.md) has three alternations at d3d0e46. chaos.yaml was not compared.
