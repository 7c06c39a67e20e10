# The main job at Fathom's size, with the new path of a change

## Questions

One machine showed the new path with 3 sites and a few dozen nodes, and the simulator has no CPU time. [The baseline](full-size-baseline.md) was slow for reasons that only 300 gateways and 2,016 workers showed. So, on the same 85 machines:

1. What is the p99 of a small change, a rewrite and an edit until the last of 300 gateways serves it, and which phase takes it?
2. What is it while the leader and a tenth of the workers are silent, and after they return? Are the storms of deltas and connections gone?
3. Which limit comes first at 80,000 and 125,000 queries/s, now that gateways have a cache?

Fewer machines cannot answer: the baseline's busiest host used over half of its cores before the higher rates.

## Answer

**A rewrite of 500 MB is served after 3.0 s (baseline: 10.8), and no change took over 10.7 s in the failure (90).** None of 54.7 million queries failed or was wrong, also at 125,000 a second (3.7% failed). No checked promise was violated; P7 and P9 to P11 are not checked on separate hosts. The targets for the p99 are still missed.

## Method

One run of `scenarios/fleet/fathom.yaml` with `fullsize`, on abb0281a with default settings. That commit precedes generations and pipelined cycles. There were 84 virtual machines with 340 cores, for 134 core-hours, in the baseline's layout and with its round trips. The archive shares the host of `bench`. The origin attests a CRC, and row counts are checked.

Switched off: limited uplinks, the mix of answer sizes, appends and followers. Small corrections name an object in the origin, so they lack the path of `chunk put`, whose object travels with its submission. No host lost over 0.08 cores to other tenants.

Two faults of the kit cost two restarts. Its metrics ports lay in the hosts' ephemeral range, and it polled 2,319 nodes for readiness one by one.

## Where the time goes

Seconds 30 to 240, without faults. Cells are medians in seconds from the submission. The limits are the baseline's.

| change | p50; worst | limit | acknowledged | origin's last byte: half; 90%; last | gateways: first; half; 90%; last |
| --- | --- | --- | --- | --- | --- |
| 32 kB, 206 times | 1.75; 2.16, p99 2.13 | 0.6 | 0.48 | 0.72; 0.78; 0.78 | 1.51; 1.59; 1.74; 1.75 |
| rewrite, 10 times | 3.04; 3.25 | 2.0 | 0.55 | 0.97; 1.21; 1.23 | 2.84; 2.93; 3.04; 3.04 |
| edit, 5 times | 2.81; 3.75 | 2.0 | 0.50 | 0.74; 0.85; 0.85 | 2.63; 2.71; 2.80; 2.81 |

The leader's timelines, of two or three changes of each kind at second 615:

| change | committed | assigned | downloaded | decided | archived | witnessed | published | released |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32 kB | 0.09 | 0.20 | 0.71 | 0.86 | 0.93 | 1.05 | 1.14 | 1.33 |
| rewrite | 0.09 | 0.21 | 2.04 | 2.13 | 2.22 | 2.32 | 2.43 | 2.62 |

Machines wait for each other. A worker used 0.010 cores, a gateway 0.044, and a scheduler at most 0.35 (baseline: 0.012, 0.07 and 0.9). Hosts waited for the disk under 1% of the time. The last gateways are the most distant ones, and the tail from 90% on is 0.01 s.
A small change waits 0.5 s for a cold download from another continent, and 0.6 s for two commits, the archive and two rounds of the committee. A query's p99 was 34 ms, against a round trip of 30 ms.

## The leader and 216 workers are silent for four minutes

Cells are the median and the worst time until the last gateway, in seconds.

| period | 32 kB | rewrite | edit |
| --- | --- | --- | --- |
| the first 20 s | 3.8; 6.5 | 4.9 | 5.5 |
| the rest | 3.3; 6.8, p99 5.9 | 5.6; 10.7 | 5.6; 5.8 |
| target for the p99 | 2.5 | 6 | 6 |
| the three minutes after their return | 1.9; 4.0 | 3.3; 5.5 | 3.7; 5.0 |

1. The new leader is in Europe, so a commit takes 220 ms instead of 90. Its timeline releases a small change after 2.2 s.
2. The acknowledgement takes 1.5 s throughout, and about a second of it passes before that timeline starts.
3. The worst changes were submitted within 11 s of the repair's start, which lists 55,000 chunks.
4. In the first 20 s a scheduler accepts 250 to 390 connections a second (3,000), and sends 60 MB/s.
5. `status` named the new leader after 3 s, and had the complete counts at the next sample, after 35 s.
6. The query p99 is 1.0 s for ten seconds, and 0.27 to 0.66 s until the repair. A site has one replica of each chunk, so a tenth of its misses go to another continent, at first on new connections.

## Above 40,000 queries/s

At 80,000 a second the p99 was 34 to 39 ms. At 125,000 it was 2.3 s for the first ten seconds, and then 35 to 413 ms. The busiest gateway host used 3.2 of its 4 cores, with the tunnel and the load. From second 390 on, the caches answered over half of the queries.
Rewrites then took 4.9 s at the median. I did not trace that.
