# The figures of release b376605

| source | what runs | where |
| --- | --- | --- |
| real nodes | every node as a process, with every answer verified | [below](#real-nodes), and [performance-queries.md](../docs/performance-queries.md) |
| simulator | the real cores in virtual time | [below](#simulator) |
| protocol driver | real schedulers, and emulated nodes that store no bytes | [performance-control.md](../docs/performance-control.md) |

Bold figures miss their target. Unless a section says otherwise, the machine is an idle 32-core AMD EPYC virtual machine.

## Real nodes

`chunksched bench scenarios/fleet-1000.yaml`: 960 workers, 16 gateways and 40,000 queries/s. No run had a violation, a wrong answer or an unfinished change. Warmup queries are not counted.

The first two result columns are alternating runs of a copy with `settle: 45s`. Each build has its own harness, and the current one takes less CPU time, which is part of the gain.

| | limit | target | current, 3 runs | tag `baseline`, 3 runs | unchanged file, 1 run | two sites, 80 ms apart |
| --- | --- | --- | --- | --- | --- | --- |
| correction p99, s | 3.6 | 5.4 | 4.0, 4.0, 4.1 | **6.0, 6.1, 6.1** | 4.2 | **6.2** |
| correction p99.9, s | 3.6 | | 4.3, 6.7, 6.4 | 6.2, 7.9, 8.8 | 6.8 | 7.5 |
| repair p99, s | 15.6 | 21 | 19.1, 19.2, 18.8 | 19.3, 19.2, 18.9 | 19.1 | 18.2 |
| move amplification, worst | 1 | 1.15 | 1.02 | 1.03 | 1.02 | |
| max / mean fill, worst | 1 | | 1.03 | 1.03 | 1.03 | |
| query p50, ms | | | 0.9, 0.8, 0.8 | 12, 8, 6 | 1.4 | 6 to 9 |
| query p99, ms | | 10 | 2.6, 2.1, 2.1 | **2,724, 641, 222** | **22** | **88 to 92** |
| failed queries | | 0 | 0 | 0 | 0 | 0 |
| mean cores | | | 23 | 28 | | |
| steal time, s | | | 30, 7, 9 | 14, 6, 3 | 1,054 | |

Steal time is CPU time that the host withheld. The query p99 [depends on it](fleet-tail.md), which probably explains the unchanged file's: that run had a busy host.
A correction whose worker fails late in its download takes two transfers, which sets the p99.9.

Three alternating runs of the other real-process scenarios had no violation or avoidable failure:

| scenario | figure | current | tag `baseline` |
| --- | --- | --- | --- |
| `small.yaml` | CPU time, s | 39 to 42 | 52 to 58 |
| | correction p99; repair p99, s | 1.7 to 1.9; 4.1 to 4.7 | 2.1 to 2.3; 4.0 to 4.7 |
| | move amplification | 1.35 to 1.39 | 1.34 to 1.36 |
| | query p99; p99.9, ms | 2.8 to 2.9; 5.9 to 6.9 | 3.0 to 3.2; 4.5 to 5.1 |
| `chaos.yaml`, seeds 1 to 3, on 10 cores | correction p99; repair p99, s | 21.4 to 22.2; 21 to 28 | 21.3 to 22.4; 16 to 28 |
| | move amplification; max / mean fill | 1.28 to 1.35; 1.07 to 1.18 | 1.25 to 1.32; 1.07 to 1.11 |
| | query p99, ms | 5 to 12 | 18 to 286, with more steal time |

The two sites have 43 machines, one of which is destroyed at peak. Four benchmarks share the load, and the scenario's churn is absent. The budget rule stretches a remote download by the round trip over the cycle, to 5.04 s. A query takes a round trip if its chunk has no replica at the gateway's site, as holds for 11% of the chunks.
Each gateway has 4 cores. When 2,500 queries/s meet one that has no connections, answers take up to 1.4 s.

## Simulator

`chunksched sim scenarios/NAME.yaml --seed N`, for seeds 1, 2 and 3. A cell is the worst of the three. No run had a violation, a wrong answer, an avoidable or overload failure, or anything unfinished, and budget and disk use never exceeded 1. Queries are sampled; see [scenarios.md](../docs/scenarios.md). Eight or more runs shared 13 cores of a busy machine, which lengthens cycle and wall times.

| scenario | figure | limit | target | result |
| --- | --- | --- | --- | --- |
| fathom | correction p99; p99.9 | 36 s | 45 s; 90 s | 42.2 s; 70.9 s |
| | repair p99 | 156 s | 210 s | 203 s |
| | move amplification | 1 | 1.15 | 1.12 (the others 1.03) |
| | max / mean fill | 1 | 1.10 | 1.08 |
| | joiner fill p99 | 2.4 h | 8 h | 4.8 h |
| | cycle p99 | | 5 ms | 4.95 ms |
| | wall time; memory | | 5 min; 8 GB | **6.7 min** (an earlier build [took](simulator.md#cache-misses) 3.7 to 5.1 on an idle machine); 1.0 GB |
| f1-join | bytes moved | | 3.0 TB | 2.83 TB |
| | unfilled joiners; time below floor | | 0; 0 | 0; 0 |
| f2-laggards | correction p99 | 36 s | 90 s | 38.0 s |
| | peak of retired bytes | 5 TB | 8 TB | 6.0 TB |
| f3-stale-gateways | avoidable failures, through a 45 min scheduler outage | | 0 | 0 |
| tenfold | correction p99 | 33.7 s | 42.1 s | 35.6 s |
| | cycle p99 | | 50 ms | 37 ms |
| | wall time; memory | | 15 min; 16 GB | 7.7 min; 12.9 GB |

In f3, up to 0.3% of the queries fail with an error that P1 allows: ten of its gateways are cut off for an hour.

### Further scenarios

`scenarios/extra/`, one run each with the file's seed.

| scenario | correction p99 | repair p99 | amplification | max / mean fill | note |
| --- | --- | --- | --- | --- | --- |
| mixed-fleet | 90 s | 283 s | 1.13 | 1.08 | its p99 chunk takes 84 s |
| high-churn | 42 s | 350 s | 1.10 | 1.09 | 100 departures an hour |
| operator-loss | 44 s | 1,443 s | 1.00 | 1.00 | 30 TB at the fleet's whole budget take 1,200 s |
| full-backfill | 41 s | 199 s | 1.00 | 1.02 | the fullest disk reaches 98.5% |
| atomic-correction | 1,057 s | 201 s | 1.00 | 1.06 | corrections that overlap the large change wait for it |
| moving-hot-set | 41 s | | 2.13 | 1.00 | 0.1% of the queries meet overload; corrections copy the extra replicas |

### Other planners

`chunksched sim scenarios/fathom.yaml --planner NAME`, one run each, on an earlier build. `hash-ring` recomputes a bounded-load ring and orders every move at once. `hash-steps` takes budgeted steps toward the same ring.

| | `incremental` | `hash-steps` | `hash-ring` |
| --- | --- | --- | --- |
| correction p99 / p99.9, s | 42 / 80 | 66 / 78 | 75 / 1,841 |
| repair p99, s | 201 | 255 | 278 |
| move amplification | 1.03 | 1.64 | 1.63 |
| max / mean fill | 1.07 | 1.18 | 1.18 |
| joiner fill p99, h | 4.5 | 3.7 | 2.8 |
| cycle p99, ms | 5 | 131 | 130 |

A hash pays for each departure and again for each join, and cannot choose an idle destination. It does fill joiners sooner. Neither hash planner gives hot chunks extra replicas, so about 6% of their queries fail from overload.
