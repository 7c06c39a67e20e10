# Runs of the open-loop audit

These runs found [the causes](bugs/gateway-short-of-cpu.md) of failures on saturated cores. No rule, workload or seed was changed.
The 32-core VM was shared, at load averages of 35 to 540, and a core's speed varied by about a factor of two. So only large effects show, and no run is from an idle machine.
Except for [one](#at-58e39e3-with-less-other-load), no run violated a rule other than the four that depend on speed.

| build | change | conclusion |
| --- | --- | --- |
| before | 3acaff2 | |
| gate | overtaking, stalled clients, failures, and the limit under overload | No measurable change of the pass rate on two or three cores. |
| cached | f028538 | |
| last | also [lost engine requests](bugs/engine-request-waits-for-tcp.md) | |
| excess 512 | four times `maxExcessPerProcessor` | Not kept: `TestOverloadKeepsTheGoodputAndEndsWithinASecond` demands the earlier refusal. |
| A | the limit does not grow while all queued queries are blocked | With B, about 25% more answers in the first 3 s after an outage, and 7 of 8 passes against 4 of 8. Not kept: an outage of 15 to 30 s would fail reads that now succeed. |
| L | A only above 300 queued queries, and until they near 15 s | No gain. |
| B | the limit falls faster if the run queue is far above its target | No clear gain alone. |
| R | the limit is reset when an outage ends | No gain. |
| C | a connection counts as stalled after 2.5 s, not 250 ms | No gain. |

The recorded configurations have 4 cores (`silences` and `pauses` at 1,000, `stalls` at 700), 5 + 1, or 8. Those with 2 or 3 cores are the variants without spare CPU time, and those at 200 were trials for CI.
Each run is "seed: violations (mean cores that other processes took)". Some builds had a trace of the gate, and six runs a profiler.

| scenario | rate | cores | build | runs |
| --- | --- | --- | --- | --- |
| `downloads` | 700 | 5 + 1 | before | 9101: 2357 avoidable (3.5); 9101: pass (2.7); 2: pass (3.7) |
| `downloads` | 700 | 5 + 1 | cached | 9101: pass (0.7); 2: pass (1.9); 3: pass (0.6) |
| `downloads` | 700 | 5 + 1 | excess 512 | 2: pass (3.5) |
| `downloads` | 700 | 5 + 1 | gate | 9101: 829 avoidable (3.4) |
| `flood` | 300 | 5 + 1 | before | 9101: pass (1.0); 9101: 2 goodput (2.6); 2: 1023 avoidable, 5 goodput (3.1) |
| `flood` | 300 | 5 + 1 | cached | 9101: pass (1.3); 2: 1 goodput (1.3); 3: 2 goodput (0.7) |
| `flood` | 300 | 5 + 1 | excess 512 | 2: 20631 deadline, 1 goodput, 62 response (3.1) |
| `flood` | 300 | 5 + 1 | gate | 9101: pass (3.0) |
| `overload` | 5000 | 5 + 1 | before | 9101: 6 goodput, 90 avoidable, 76239 deadline (3.9); 9101: 1 goodput (2.4); 2: pass (1.9) |
| `overload` | 5000 | 5 + 1 | cached | 9101: pass (1.1); 2: 2 goodput (1.1); 3: pass (0.6) |
| `overload` | 5000 | 5 + 1 | excess 512 | 2: pass (1.8) |
| `overload` | 5000 | 5 + 1 | gate | 9101: pass (2.1) |
| `partitions` with agreement | 200 | 12 | gate | 1: pass (8.8); 2: pass (8.6); 9101: pass (8.9); 3: pass (8.9); 4: pass (7.2); 5: pass (8.7) |
| `partitions` with agreement | 200 | 20 | cached | 1: pass (18.1); 1: pass (18.0); 1: pass (18.2); 1: pass (18.1) |
| `partitions` | 1000 | 8 | cached | 9101: pass (1.7); 2: pass (2.0); 3: pass (1.9) |
| `partitions` | 200 | 20 | cached | 1: pass (18.1); 1: pass (18.0); 1: pass (18.2); 1: pass (18.2) |
| `pauses` | 1000 | 2 | before | 9101: 102 response, 25030 deadline, 10238 avoidable (0.7); 9101: 5663 deadline, 2607 avoidable, 35 response (0.2); 9101: 14733 deadline, 12038 avoidable (0.8); 9101: 363 deadline, 5207 avoidable (0.2) |
| `pauses` | 1000 | 2 | gate | 9101: 709 deadline, 9 avoidable (0.2) |
| `pauses` | 1000 | 3 | A and B | 9101: pass (0.2); 9101: pass (0.3); 2: pass (0.4); 2: pass (0.4) |
| `pauses` | 1000 | 3 | A | 9101: pass (0.5) |
| `pauses` | 1000 | 3 | B and L | 9101: 1 deadline (0.4); 9101: 185 deadline (0.3); 3: 48 deadline, 194 avoidable (0.3); 3: 87 deadline, 320 avoidable (0.2) |
| `pauses` | 1000 | 3 | B | 9101: pass (0.5); 9101: 188 avoidable, 8 deadline (0.4); 9101: pass (0.3); 3: 2 deadline, 195 avoidable (0.4); 3: 8 deadline, 2 avoidable (0.3) |
| `pauses` | 1000 | 3 | C | 9101: pass (0.4) |
| `pauses` | 1000 | 3 | R | 9101: 8 deadline, 18 avoidable (0.2); 9101: pass (0.2); 2: pass (0.3); 2: pass (0.3) |
| `pauses` | 1000 | 3 | before | 9101: pass (0.0); 2: 736 deadline, 6425 avoidable (1.4); 2: pass (0.5); 9101: pass (0.2); 9101: pass (0.4); 2: pass (0.3); 2: 13 deadline, 114 avoidable (0.4); 9101: 37 deadline (0.4); 9101: 170 deadline, 1028 avoidable (0.4); 3: 5 deadline (0.2); 3: 5 avoidable, 601 deadline (0.3) |
| `pauses` | 1000 | 3 | gate | 9101: pass (0.5); 9101: pass (0.4); 9101: 2 avoidable (0.2); 9101: pass (0.3); 2: pass (0.3); 2: pass (0.4); 9101: pass (0.4); 9101: 96 deadline, 63 avoidable (0.3); 3: 58 avoidable (0.2); 3: 57 avoidable, 1 deadline (0.3) |
| `pauses` | 1000 | 4 | before | 9101: 8989 deadline, 5733 avoidable (2.4) |
| `pauses` | 1000 | 4 | cached | 9101: pass (0.6); 2: 20 deadline (0.8); 3: pass (0.7) |
| `pauses` | 1000 | 4 | last | 9101: 1 deadline, 1 avoidable (0.8); 2: pass (0.5) |
| `pauses` | 200 | 12 | gate | 9101: pass (8.9); 3: pass (9.1); 4: pass (7.3); 5: pass (8.7) |
| `pauses` | 200 | 20 | cached | 1: pass (17.5); 1: pass (17.3); 1: 169 deadline (18.9); 1: pass (17.6) |
| `restarts` with agreement | 200 | 12 | gate | 1: pass (8.3); 2: pass (8.0); 9101: pass (8.5); 3: pass (8.4); 4: pass (6.7); 5: pass (7.6) |
| `restarts` with agreement | 200 | 20 | cached | 1: pass (17.6); 1: pass (17.8); 1: pass (17.5); 1: pass (17.8) |
| `restarts` | 1000 | 8 | cached | 9101: pass (1.2); 2: pass (3.1); 3: pass (2.0) |
| `restarts` | 200 | 20 | cached | 1: pass (17.6); 1: pass (17.9); 1: pass (17.5); 1: pass (17.9) |
| `silences` | 1000 | 2 | before | 9101: 10909 deadline, 6903 avoidable (0.8); 9101: 832 avoidable, 1573 deadline (0.2); 9101: 22077 deadline, 9492 avoidable, 58 response (0.9); 9101: 38 deadline, 520 avoidable (0.2) |
| `silences` | 1000 | 2 | gate | 9101: 2172 avoidable, 87 deadline (0.1) |
| `silences` | 1000 | 3 | A and B | 9101: 1 avoidable, 2 deadline (0.3); 9101: pass (0.2); 2: pass (0.3); 2: pass (0.3) |
| `silences` | 1000 | 3 | A | 9101: 3 avoidable, 2 deadline (0.4); 2: 46 avoidable (0.4) |
| `silences` | 1000 | 3 | B and L | 9101: 246 avoidable, 7 deadline (0.5); 9101: 580 avoidable, 519 deadline (0.3); 3: 1000 avoidable, 410 deadline (0.3); 3: 1 deadline (0.3) |
| `silences` | 1000 | 3 | B | 9101: pass (0.4); 2: pass (0.5); 9101: pass (0.3); 9101: 222 avoidable, 97 deadline (0.3); 3: 29 avoidable (0.2); 3: 177 avoidable (0.3) |
| `silences` | 1000 | 3 | C | 9101: pass (0.4); 2: 1 avoidable (0.5) |
| `silences` | 1000 | 3 | R | 9101: 33 avoidable (0.3); 9101: pass (0.3); 2: 413 avoidable (0.2); 2: 42 avoidable (0.3) |
| `silences` | 1000 | 3 | before | 9101: pass (0.0); 2: 326 deadline, 2600 avoidable (1.4); 9101: 2794 avoidable, 944 deadline (1.1); 2: 10605 deadline, 7741 avoidable (1.4); 9101: pass (0.4); 2: 1 deadline (0.3); 3: 13 avoidable (0.4); 9101: pass (0.2); 9101: 200 avoidable, 11 deadline (0.2); 2: pass (0.3); 2: 323 avoidable, 37 deadline (0.3); 9101: 1 avoidable (0.4); 9101: 854 avoidable, 533 deadline (0.3); 3: 783 avoidable, 1663 deadline (0.2); 3: pass (0.2) |
| `silences` | 1000 | 3 | cached | 9101: 771 deadline, 1008 avoidable (0.1); 2: 4 deadline, 3 avoidable (0.3) |
| `silences` | 1000 | 3 | gate | 9101: 8727 deadline, 3629 avoidable (1.2); 2: 4018 deadline, 4885 avoidable, 2 response (1.5); 9101: 333 deadline, 23 avoidable (0.5); 2: 355 avoidable, 459 deadline (0.3); 3: 15 avoidable, 1 deadline (0.4); 9101: pass (0.4); 2: pass (0.5); 9101: 19 avoidable, 9 deadline (0.3); 9101: 425 avoidable, 1000 deadline (0.2); 9101: 1 avoidable, 10 deadline (0.2); 2: pass (0.3); 2: 1 deadline (0.3); 9101: 1 avoidable (0.3); 9101: 1258 avoidable, 834 deadline (0.3); 3: 32 avoidable (0.3); 3: 43 deadline, 764 avoidable (0.3) |
| `silences` | 1000 | 4 | before | 9101: 3571 deadline, 3229 avoidable (2.5) |
| `silences` | 1000 | 4 | cached | 9101: 1 avoidable (0.4); 2: 1 avoidable (0.8); 3: pass (0.5) |
| `silences` | 1000 | 4 | last | 2: pass (0.3); 3: 2 avoidable, 1 deadline (0.4); 9101: pass (0.3); 9101: pass (0.8); 2: pass (0.5) |
| `silences` | 200 | 12 | gate | 9101: pass (8.9); 3: pass (9.2); 4: pass (7.2); 5: pass (8.8) |
| `silences` | 200 | 20 | cached | 1: pass (17.4); 1: 1 avoidable, 9 deadline (17.2); 1: 4 avoidable, 7 deadline (18.9); 1: pass (17.5) |
| `silences` | 200 | 4 | cached | 3: pass (0.8) |
| `silences` | 200 | 4 | last | 1: pass (1.2); 3: pass (1.1) |
| `stalls` | 200 | 20 | cached | 1: pass (16.8); 1: 1 avoidable (16.6); 1: 113 avoidable, 31 deadline (18.3); 1: pass (16.8) |
| `stalls` | 700 | 2 | before | 9101: 6956 avoidable, 4 deadline (0.6); 9101: 2304 avoidable (0.1); 9101: 18359 avoidable, 4388 deadline, 1 response (0.7); 9101: 2319 avoidable (0.1) |
| `stalls` | 700 | 2 | gate | 9101: 3328 avoidable (0.1) |
| `stalls` | 700 | 3 | before | 9101: 3649 avoidable, 38 deadline (1.0); 9101: 636 avoidable (0.3); 9101: 5806 avoidable, 364 deadline (1.3); 9101: 3698 avoidable (0.9); 2: 13922 avoidable, 1443 deadline (1.3); 9101: pass (0.2); 2: 734 avoidable (0.2); 3: pass (0.2) |
| `stalls` | 700 | 3 | cached | 9101: 1973 avoidable (0.0); 2: 718 avoidable (0.1) |
| `stalls` | 700 | 3 | gate | 9101: 2849 avoidable, 75 deadline (0.9); 2: 12192 avoidable, 1172 deadline, 1 response (1.2); 9101: pass (0.2); 2: 791 avoidable, 11 deadline (0.1); 3: 615 avoidable (0.2) |
| `stalls` | 700 | 4 | before | 9101: pass (0.0); 9101: 4032 avoidable, 11 deadline (1.8) |
| `stalls` | 700 | 4 | cached | 2: pass (0.4); 3: pass (0.4); 9101: pass (0.3) |
| `stalls` | 700 | 4 | last | 9101: pass (0.5); 2: pass (0.3) |
| `surge` with agreement | 500 | 5 + 1 | cached | 9101: pass (0.7); 2: pass (1.3) |
| `surge` | 500 | 5 + 1 | before | 2: pass (1.6); 9101: 12620 deadline, 4428 avoidable (4.1); 2: pass (3.8); 3: pass (1.6); 2: pass (1.1) |
| `surge` | 500 | 5 + 1 | cached | 9101: pass (1.1); 2: 1 goodput (2.3); 3: 2 goodput (1.2) |
| `surge` | 500 | 5 + 1 | excess 512 | 2: pass (4.0) |
| `surge` | 500 | 5 + 1 | gate | 9101: 1263 avoidable, 3027 deadline, 1 response (3.3) |
| `surge` | 500 | 5 + 1 | last | 3: pass (1.5); 2: pass (1.2) |

`.ci/open-loop` ran once at a load average of 230, where 12 of its 17 runs violated a speed rule. It therefore enforces them only on an otherwise idle machine.
Its first eight runs were repeated twice on 12 cores in all: 15 had no violation, and `stalls` once had 17 avoidable failures and a late answer. That scenario now has its own cores.
In two further repetitions, on disk and with the other seven on nine cores, 13 had none. `silences` had 5 and 7 late answers and one avoidable failure, and `pauses` one late answer, so both keep the rate of 100 in CI.

## At 58e39e3, with less other load

Up to six configurations ran side by side, each on its own cores.

| scenario | rate | cores | runs |
| --- | --- | --- | --- |
| `downloads` | 700 | 5+1 | 9101: pass (2.5); 2: pass (2.8); 3: pass (1.5) |
| `flood` | 300 | 5+1 | 9101: 202 avoidable failure (1.8); 2: pass (2.2); 3: failed, see below (2.5) |
| `overload` | 5000 | 5+1 | 9101: pass (1.5); 2: 1 goodput (1.9); 3: pass (0.9) |
| `partitions` | 1000 | 8 | 9101: pass (1.5); 2: pass (0.7); 3: pass (1.2) |
| `pauses` | 1000 | 3 | 9101: pass (0.2); 2: 1 deadline (0.1); 3: pass (0.2) |
| `pauses` | 1000 | 4 | 9101: pass (1.3); 2: pass (1.4); 3: pass (0.8) |
| `restarts` | 1000 | 8 | 9101: pass (1.2); 2: pass (0.7); 3: pass (0.9) |
| `silences` | 1000 | 3 | 9101: 18 deadline, 350 avoidable failure (0.2); 2: 2 deadline (0.1); 3: 179 avoidable failure (0.2) |
| `silences` | 1000 | 4 | 9101: 1 deadline (1.4); 2: pass (1.3); 3: pass (0.7) |
| `stalls` | 1000 | 8 | 9101: pass (0.0); 3: pass (0.0); 2: pass (0.0) |
| `stalls` | 700 | 4 | 9101: pass (0.9); 2: pass (0.9); 3: pass (0.5) |
| `surge` | 500 | 5+1 | 9101: pass (0.9); 2: pass (0.7); 3: pass (1.0) |

In `flood` with seed 3, answers took up to 34 s, and the test's own process exceeded 20,000 open files. Besides the speed rules, it reported violations of P1, P5, responses and error codes.
The first of those about files are from the same instant as the first request without a response: the disk scanner took a directory that it could not open for an empty one. It now ends the run with that error.

## At 155c31d, on an idle machine

With the seeds 9101, 2 and 3, 26 of 30 recorded configurations passed, and 3 of 9 variants on three cores. These failed:

| scenario | cores | runs | cause |
| --- | --- | --- | --- |
| `silences` | 4 | 9101: 32 deadline, 16 avoidable; 3: 3 avoidable | Probably [the client's collector](bugs/open-loop-client-stalls.md). These runs had no trace. |
| `pauses` | 4 | 3: 5 deadline | Likewise. |
| `silences` | 3 | 9101: 5 deadline; 2: 69 deadline, 316 avoidable | Also capacity. In a traced run, the 3 s after an outage had 910 answers/s against 950 arrivals, so a wait of 7.5 s could not shrink. |
| `pauses` | 3 | 9101: 3 deadline, 46 avoidable; 2: 176 avoidable | Likewise. |
| `stalls` | 3 | 9101: 2093 avoidable; 2: 1890 avoidable | One gateway's excess is not mild, so its gate refuses. |
| `overload` | 5 + 1 | 2: 2 goodput | Not established. Answers rose from 600 to 1,800 a second, and peaked as neighboring scenarios ended. Refusals take about half of the core, which amplifies any change of its speed. |

`TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity` and `TestTemporaryExcessOfHalfTheCapacityIsServed` show the two kinds on three cores in virtual time.

A gate cannot know when an excess will end, so two pairs of tests demand opposite results of nearly the same arrivals:

| must refuse | must not refuse |
| --- | --- |
| 120% within 8 s: `TestMildExcessIsRefusedOnlyOnceItHasAccumulated` | 125% for 12 s: `TestTemporaryMildExcessIsServed` |
| 150% within 5 s: `TestOverloadKeepsTheGoodputAndEndsWithinASecond` | 150% for 6 s: `TestTemporaryExcessOfHalfTheCapacityIsServed` |

The query timeout is 60 s on the left, and 10 s on the right. Only a gate that refused sooner when queries have more time could pass both, so one test of each pair is expected to fail.

The client with and without its collector then alternated on a shared machine, with the nodes of 155c31d. Late answers fell from 2,030 to 148, but avoidable failures rose from 3,077 to 7,722. The other load was not recorded, and the pass rate shows no change.

| scenario, cores | with the collector | without |
| --- | --- | --- |
| `pauses`, 4 | 9101: pass; 2: 12 deadline, 1 avoidable; 3: pass | 9101: 6 deadline, 334 avoidable; 2: pass; 3: pass |
| `silences`, 4 | 9101: 198 deadline, 47 avoidable; 2: 55, 40; 3: 129, 339 | 9101: 4, 1156; 2: 0, 110; 3: pass |
| `silences`, 3 | 9101: 60, 501; 2: 1367, 1438; 3: 209, 711 | 9101: 14, 3875; 2: 0, 251; 3: 124, 1996 |
| `flood` and `overload`, 5 + 1 | | 3: 2 goodput; 2: 3 goodput |

Of four earlier runs with a trace, `pauses` on three cores passed with each client. Without the collector, `silences` passed on four, and had 129 avoidable failures on three.

## At 969b60a, on an idle machine

Each configuration of [the run at 58e39e3](#at-58e39e3-with-less-other-load) ran once with the seeds 9101, 2 and 3, up to five side by side on their own cores. 29 of 30 recorded configurations passed, and 4 of 9 variants on three cores. These failed, all by speed rules, and had no trace:

| scenario | cores | runs |
| --- | --- | --- |
| `silences` | 4 | 2: 80 avoidable |
| `silences` | 3 | 9101: 12 avoidable |
| `pauses` | 3 | 2: 2 deadline |
| `stalls` | 3 | 9101: 1247 avoidable; 2: 1085 avoidable; 3: 1226 avoidable |
