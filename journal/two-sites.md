# The load of fleet-1000.yaml on two sites

## Problem

Loopback has no round-trip time and cannot lose a machine. These runs repeat the main job with both, on the virtual machines of
[separate-machines.md](separate-machines.md): their traffic passes through user-space tunnels on their own cores, and their speeds differ by up to a factor of two.
Every run is listed, and each figure is from one run.

## Layout, and runs 4 and 5

43 machines, 134 cores, in two sites 80 ms apart: 3 schedulers (two and one), 20 machines with 48 workers and 10 operators each, 16 gateways, and 4 benchmarks.
One worker machine is destroyed about 2 minutes into the 6 measured. Fleet, settings and total rates are the scenario's. The differences:

- The tunnel of one machine uses over half a core at 10,000 queries/s. So each benchmark has a quarter of the chunks and rates as its own dataset, its own origin, and 4 gateways of
  its site. The hottest chunk therefore gets about 1,350 queries/s, not 4,500, a correction is timed at 4 gateways, and P5 is checked by origin.
  This needed a fix: `bench` reported other datasets' versions as violations of P8 (51e3830).
- The scenario's churn and other faults are absent.

A 25 s trial for sizing (6678c10, 288 workers, 3 gateways, 10,000 queries/s, no added delay) had no failure and a p99 of 281 ms, cold start included.

| | run 4 (76d825f) | run 5 (fb6e1bb) | target |
| --- | --- | --- | --- |
| queries; wrong; violations; unfinished | 19.19 million; 0; 0; 0 | 19.19 million; 0; 0; 0 | |
| avoidable failures | **14** | 0 | 0 |
| change p50 / p99 / max, s (500 corrections, 27 appends) | 5.68 / **6.03** / 7.92 | 5.67 / **6.12** / 8.96 | p99 5.4 |
| correction p99 of the worst benchmark, s | **7.15** | **8.31** | 5.4 |
| repair p99, s, from the snapshots (chunks) | 17.9 (471) | 18.0 (493) | 21 |
| query p50 of each benchmark, ms | 81, 81, 6, 8 | 9, 9, 9, 9 | |
| query p99 / p99.9, ms | **95** / 134 | **100** / 144 | p99 10 |
| query p99 in the 20 s after the loss, ms | 93 | 103 | |
| cycle p99, ms | 3.4 | 3.5 | |

CPU over 10 s of run 5, in cores: gateways 11.2 (280 µs a query), workers 9.1 on 19 machines, schedulers 0.9, benchmarks 4.3. With tunnels and kernel threads
the machines used 61. A worker under this load had 11.6 MB of private memory.

**Corrections miss because of the budget rule.** In run 5 the median is 0.09 s to the acknowledgement, 0.24 s to the first request, 5.08 s of download, 0.27 s to the snapshot and 0.08 s to the gateways.
A worker across the link from the origin takes 3.6 s x (1 + 80 ms / 200 ms) = 5.04 s ([download-budget.md](download-budget.md)). The scenario shortens the cycle and not the round trip;
at the default cycle the factor is 1.08. The 8 to 9 s cases had a download on the destroyed machine, and repeated it once that worker was suspect.

**Queries miss because of the link.** Even independent placement leaves one chunk in eight without a replica at a gateway's site, so the p99 is at least one round trip.

## Found by run 4

1. **A read of hung replicas ignored a new one.** Nine chunks had all three replicas on the destroyed machine. A repair listed another after 7 to 9 s, but a read with three pending
   attempts had no timer before their 15 s timeout, so the client's 10 s came first. These are the 14 failures. Such a read now looks for new replicas periodically (fb6e1bb).
   In run 5 one chunk lost all its replicas, and its queries succeeded after up to 6.6 s.
2. **Gateways did not prefer their own site.** Workers at or below the median latency counted as equal, and with half of the reads remote the median was 80 ms. The limit is now at most four
   times the p10 (f54d5bc). In the model of `TestReadsPreferReplicasAtTheGatewaysSite`, needlessly remote reads fall from 38% to 0.7%, and the single-site tail figures do not change.
   On the machines, with item 3, answers of 80 ms or more fell from 39% to 31%.
3. **Replicas were correlated.** 84% of the initial chunks had all replicas at one site, where independent choices give 25%. My guess was that the planner broke ties of fill by worker ID,
   which follows the order of registration. It did, and now uses a permutation (3fb1393), but the share fell only to 75%; chunks on one machine fell from 48 to 23, against 9 by chance.
   The likely remaining cause, not tested: workers near the origin finish sooner, so they become idle together and take one chunk's replicas together. Only `--operator` guarantees separation.
   The share is now that of chance (6e7a881; runs 10, 13 and 14).

## Runs 10, 13 and 14

The layout is that of run 5. Run 10 was a trial with 100 s measured. Run 14 repeats run 13 and its seed with 4 cores for each gateway's machine, to tell the product from the tunnels.
None had a violation, a wrong answer, an unfinished change or a failed query in the measured period. The warmup is 20 s, in which 2,500 queries/s meet each gateway with no connection to any worker.

| | run 5 | run 10 (d536800) | run 13 (282b898) | run 14 (282b898) |
| --- | --- | --- | --- | --- |
| cores of a gateway's machine | 2 | 2 | 2 | 4 |
| queries, millions | 19.2 | 4.6 | 19.2 | 19.2 |
| change p50 / p99 / max, s | 5.67 / **6.12** / 8.96 | 5.67 / **5.97** / 11.5 | 5.71 / **6.26** / 6.75 | 5.72 / **6.10** / 12.5 |
| correction p99 of the worst benchmark, s | **8.31** | **11.5** | **6.35** | **7.50** |
| repair p99, s | 18.0 | 18.0 | 18.2 | 18.1 |
| query p50 / p99 / p99.9, ms | 9 / **100** / 144 | 7 / **98** / 188 | 9 / **369** / 1,571 | 7 / **90** / 101 |
| answers of 80 ms or more | 31% | 9% | 16% | 7% |
| chunks with all replicas at one site (25% by chance) | 75% | 24% | 25% | 24% |
| chunks with all replicas on one machine | 23 | 5 | 6 | 6 |
| warmup answers of 2 s or more, of about 800,000 | 34,352 | 79,360 | 100,384 | 4,188 |
| slowest warmup answer, s | 5.5 | 9.9 | **1,659 timeouts** | 3.4 |
| gateway CPU for each query, µs | 280 (steady state) | 134 to 208 | 189 | 264 |

In run 13 at least five gateway machines were at 100%, with under half a core for the gateway, and the slow answers came in bursts. Run 14 shows that most of that tail is saturation. It does not explain why the cold start on 2 cores is worse than in run 5.
The changes over 10 s had a download on the destroyed machine.

**Cold gateways.** With 4 cores, latency is normal after 5 s. On a saturated machine it takes 11 to over 20 s, and queries time out; `bench` does not count those, because they are sent in the warmup.
Each gateway makes about 1,400 full handshakes for 960 workers. Connecting before `/readyz` was not tried.

## Run 21: after the rework of cold starts

The layout is that of run 13, with new scripts: workers and benchmarks have 4 cores a machine, and schedulers 2. The four benchmarks have seeds 6101 to 6104.
Each starts its warmup when its own dataset is loaded. The destroyed machine is at the site without the leader. Query figures cover the 6 measured minutes and the 2 of `settle`.
There was no violation, wrong answer, unfinished change or failed query, the warmup included, and no running worker became suspect.

The history times a query from its send. `bench`'s own report adds the wait for one of its 3,000 connections to the gateway, and so does the 10 s timeout.

| | run 21 (aac0516) | target |
| --- | --- | --- |
| cores of a gateway's machine | 2 | |
| queries, millions | 19.2 | |
| change p50 / p99 / max, s | 5.78 / **6.38** / 6.90 | p99 5.4 |
| correction p99 of the worst benchmark, s | **6.82** | 5.4 |
| repair p99 / max, s (chunks) | 18.5 / 21.7 (521) | p99 21 |
| query p50 / p99 / p99.9, ms | 13 / **357** / 1,399 | p99 10 |
| query p99 in each benchmark's report, ms | **1,971, 155, 151, 123** | 10 |
| answers of 80 ms or more | 13% | |
| chunks with all replicas at one site (25% by chance) | 25% | |
| chunks with all replicas on one machine | 7 | |
| warmup answers of 2 s or more, of about 800,000 | 68,846 | |
| slowest warmup answer, s | 7.5 | |
| warmup timeouts | 0 | |
| gateway CPU for each query, µs | 202 | |

- **Corrections miss because of the budget rule**, as in run 5. The median is 0.09 s to the acknowledgement, 0.24 s to the first request, 5.12 s of download, 0.25 s to the snapshot and 0.11 s to the gateways.
  Of the nine slowest, four took 0.8 to 1.4 s to reach a saturated gateway, and five had a download of 5.4 to 5.6 s on one of two machines with over 20% of steal time.
- **Queries miss because of the link**: 10% of the chunks had no replica at their gateways' site.
- **The tail beyond that is mostly one saturated gateway machine**, which gave 98% of the answers of 500 ms or more. It was at least 95% busy for 75 s, and no other for more than 3 s.
  Its gateway used 0.6 to 0.8 core and steal time was about 20%. It saturated twice: from its cold start until 30 s into the measurement, and for 37 s from 16 s after the loss.
- **Cold gateways had no timeout, but are still slow on 2 cores.** The other 15 machines were saturated for 3 to 15 s. Each gateway made about 1,000 full handshakes, and 800 to 1,800 resumed ones.
  In a profile of one gateway's first 10 s, handshakes are 13% of its CPU time, allocation 15% and system calls 18%. With one run of each commit on different machines, the size of the gain is uncertain.

No chunk had all replicas on the destroyed machine, so the run does not test the repair of unreadable chunks. It was not repeated with 4 cores.

## Run 29: 4 cores for each gateway

The layout is that of run 21 with rebuilt scripts, and with 4 cores for each gateway's machine: 43 machines and 166 cores. The seeds are 6201 to 6204. A trial of the scripts with 40 workers and no added delay (bce6cc7) had no failed query.
There was no violation, wrong answer, unfinished change or failed query, the warmup included, and no running worker became suspect. P7 and P9 have no observations in this run.

Corrections are now timed at all 16 gateways, by aligning the four histories' clocks. Earlier runs timed them at each benchmark's own four.

| | run 29 (7e20444) | target |
| --- | --- | --- |
| queries, millions | 19.2 | |
| correction p50 / p99 / p99.9, s (513, so the p99.9 is the maximum) | 5.78 / **6.16** / 7.45 | p99 5.4 |
| the same at each benchmark's own gateways | 5.72 / **6.12** / 7.28 | |
| repair p99 / max, s (chunks) | 18.2 / 18.2 (527) | p99 21 |
| query p50 of each benchmark, from the scheduled time, ms | 7.3, 6.3, 8.5, 6.9 | |
| query p99, the same | **91, 88, 92, 92** | 10 |
| query p99.9, the same | 100, 97, 100, 109 | |
| all queries from their send: p50 / p99 / p99.9 / max, ms | 7 / **91** / 101 / 418 | p99 10 |
| query p99 in the 20 s after the loss, ms | 92 | |
| answers of 80 ms or more | 11.5% | |
| chunks with all replicas at one site (25% by chance); on one machine | 25%; 5 | |
| slowest warmup answer, s | 1.4 | |
| cycle p99, ms | 2.0 | |
| gateway CPU for each query, µs | 269 | |

- **Corrections miss because of the budget rule**, as before. The median is 0.04 s to the acknowledgement, 0.14 s to the first request, 5.22 s of download, 0.26 s to the snapshot and 0.11 s to the gateways.
  The slowest had a download on the destroyed machine; the next took 6.26 s.
- **Queries miss because of the link**: 11% of the chunks had no replica at their gateways' site.
- **The tail of run 21 is absent.** Gateways' machines were 35 to 49% busy at the median, and never over 95% for a second. The figures match those of run 14, which also had 4 cores, so they show no gain of the code.
  Only the cold start is faster: run 14 had 4,188 warmup answers of 2 s or more.

No chunk had all replicas on the destroyed machine. Two later changes of the gateway's behavior in a backlog (818f874, 0c5a0d8) were not run on two sites.

## A changed test

After 3fb1393, the `TestEveryAction` case that cuts all workers off from the gateways for 5 s gave 48 failed queries, and required 50 as proof that the fault has an effect. No promise was broken. The bound of 50 now applies to a 10 s partition. The 5 s case still checks every promise, and requires one failure.
