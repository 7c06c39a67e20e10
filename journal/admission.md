# Admission at a gateway

## Problem

The first gate started a batch of queries after each poll of Go's network poller, and had grown rules for cancellations, long answers and delayed reads (its journal is in `b376605`).
With 9,000 busy connections, a gateway that could serve 15,200 queries/s served 45: queued queries held every slot, and the immediate refusal of the rest took the CPU.

Refusing cannot solve that. On loopback a delayed refusal costs about 110 µs and a connection 300 µs (estimated from a profile), against 110 to 140 µs for an answer of 1 KiB.
At three times the capacity, refusals alone would need two cores. The excess has to wait in the kernel or at the client.

## The second gate

The [third](#the-third-gate) has replaced it. A concurrency limit, a fair queue with a delay target, and a token bucket for refusals and new connections. Each step below is one run of `proxies overload` and of the audit's load scenarios.

| step | result |
| --- | --- |
| 32 slots a core, raised while CPU time is idle; newest first after 250 ms; 3,000 refusals and connections a second | 1 KiB: 33 to 70% of the capacity. `silences`: 2,742 avoidable failures; `overload`: 23,468 |
| idle time must show in two samples | `overload`: no avoidable failure. A sample that was descheduled had made the next one look idle, and the limit had run up to 1,900 |
| the limit rises with progress, as in slow start; arrival order and no refusal until the queue keeps growing | An outage's backlog stays in the queue. In the router it had been served in no order, so all of it was late |
| answers count toward the response rate, which leaves 1,000 units a second to a fast gateway | 1 KiB: 60 to 89%. A constant that low would leave the clients of `overload` without a response for over 11 s |
| 32 slots for four cores, not for one; a backlog must grow by a third; 3 s of growth | `silences`: from 4,570 to 151; `pauses`: from 2,242 to 0. 1 KiB: 73 to 84%, partly because the VM's memory was now touched beforehand |
| a score instead of consecutive windows | Two of four runs with 8 MiB had never been detected as overload, and took 3.5 and over 4 s to recover |

## What failed

- **A fixed limit** was rejected by reasoning: 32 slow clients or engines would stop a gateway.
- **Separate limits for scans above 1 MiB and for engines.** After an outage the small queries drained first, and the scans' queue was taken for overload (489 refusals). Only answers above 16 MiB have their own.
- **Newest first whenever the queue is slow** starves the backlog of an outage, which could have been served in time.
- **Detection within a second** refused queries at a cold start.

## Slow clients and workers

That design failed `stalls` at 700/s on four cores with 2,019 avoidable failures, where `b376605` passes. Single runs with seed 9101:

| change | result |
| --- | --- |
| a query that is in a write, or has sent nothing for 1 s, does not count toward the minimum limit | `stalls`: 503. Before, a saturated gateway lowered its limit below the number of stalled scans, and admitted nothing |
| the pool replaces a connection that is held for 250 ms without a token; a CUSUM replaces the score; a backlog may wait 95% of the timeout, but only 75% during an outage | `stalls` passes, as do `partitions` on four cores (before: 49) and `silences` (81, 143). These were not measured apart. Each stalled scan holds four connections: 200 a second, against a budget of about 50 |
| under overload, a client's queries beyond 256 queued ones are refused at once | `overload`: from 15,000 and 25,000 answers, with uneven windows, to between 30,000 and 42,000 |
| an answer above 16 MiB yields after each write | `downloads` on a busy machine: from 3,208 refusals to none. In both runs no download completed, which fails the test |
| a client is exempt from refusals below 3/4 of the mean queue, not 1/2 | not measured on an idle machine; `flood` still failed on a busy one |

A third class for 1 to 16 MiB was tried again ([a patch](patches/admission-medium-class.patch) for `a53586a`). No small query then failed in `stalls`, but `silences` had 6,441 avoidable failures and `pauses` 4,359.

## Measurements of the second gate

These are of `87a04c6`, before the last two rows above, with seed 9101. Five tests ran at a time on separate cores of a 32-core VM. Counts are avoidable failures.

| scenario, queries/s | runs | `b376605`, one run |
| --- | --- | --- |
| `overload`, 5,000 | pass, pass, pass | pass, with 49,000 answers |
| `pauses`, 1,000 on four cores | pass, pass, pass | |
| `silences`, 1,000 on four cores | pass, pass, 7 | 129 |
| `stalls`, 700 on four cores | 415, pass, pass | pass |
| `restarts` and `partitions`, 1,000 on six cores | pass | |
| `flood`, 300; and 250 | 366, 158, 172; and 148 | pass at 300, with 55,000 answers against 30,000 |
| `surge`, 500 | one window with too little goodput | |
| `downloads`, 700 | 3,305, which led to the yield | |

- `stalls` keeps its cores 94 to 98% busy for 12 s, and `silences` 96 to 99% while its last backlog drains. Neither has slack, but both can pass.
- `flood` refuses 1 to 3% of the other client's queries. Three gateways share one core, and refusals take much of it. Each answers about 240 queries/s, so that client's 100 are near its fair half, and its queue is sometimes too long to be exempt.
- The CUSUM lets a mild excess accumulate 2 s of work. That is the likely cause of the slower recovery at 1.5 times the capacity ([figures](../docs/performance-queries.md)): with the score, two runs had 80 and 95% at 1 KiB, and every recovery took at most 1.5 s.
- With the yield, `downloads` failed a second time on a shared machine, because no download completed. At 645 MB for each CPU-second, the 16 need 3.7 s of CPU time within their timeout of 10 s, on the core that also serves 700 queries/s.

## A limit that could not rise

On a contended machine, `TestBlockedQueriesDoNotFailThoseOfOtherChunks` hung. The limit's step followed the progress, all 256 running queries were blocked, and the idle branch, which adds one anyway, never ran. Both branches now add at least one slot for each interval. On one core shared with six busy loops, the test did not end in 25 s before, and takes 2.9 s now.

After it, at `932802a`, each on its own 8-core VM and once: `silences` and `pauses` pass. `overload` fails two goodput windows, the first with 1,510 answers. `flood` fails one window, and has 398 avoidable failures.

## The third gate

The second had again accumulated rules: leases for blocked queries, a CUSUM, newest first, and exemptions for short queues. Time series of the run queue, the limit and each client's queue, and profiles, showed this:

- In `overload`, refusals take about half of the core, and no function dominates. The first window also pays for some 6,000 connections, whose number follows the time until detection.
- One detector for all clients cannot protect a light one.
- Whenever the queue was short for a moment, the accept loop took the kernel's whole backlog: 1,600 connections within half a second, at a limit of 50 a second.

The limit now follows the number of runnable goroutines, a documented metric of the runtime. A blocked query is not runnable, so it needs no exemption. Each client has its own detector, and every queue is in arrival order.
A host that took up to 35% of the CPU time varied the capacity between 1,100 and 15,000 queries/s, so the rows show only large effects.

| change | result |
| --- | --- |
| a client's refusals count toward its share (with a longer tolerance for bursts) | `flood` on the slowed machine: from 4,383 avoidable failures to 1,394; none on a quiet one |
| the limit's lower bound includes the answers of 10 ms | 64 closed loops no longer queue, which had cost about 6% more CPU time |
| the accept loop yields when it has no token; a growth by half suffices; 300 connections a second, not 400 | `overload` and `flood`: from 0 of 4 runs to 4 of 6. Not measured apart |
| fewer connections while many queries are answered | 1 KiB, timeout 10 s: from 59 to 73% to 72 to 80%, and recovery from up to 3.0 s to 0.4 s. No clear gain with 2 s. The price: a saturated gateway needs about 10 s to accept 1,000 connections |
| 8 slots for large answers, not 16 | `downloads` passed; with 16 no download completed. With 4 it passed three times, but a few parallel scans would wait for each other |
| a burst includes the running queries | In virtual time with 1 s of worker latency, the falling limit had looked like an excess: 714 refusals, then none |

Wrong guesses, as passed runs of `silences` and `pauses` alternated on eight VMs, where the second gate passed 17 of 24:

- **A run queue target of 10 for each processor**: 1 of 8. The client shares the cores, and falls behind.
- **With it, refusing at 2/3 of the timeout in an outage**, not at 3/4: 2 of 8.
- **A target of one for each processor**: 8 of 16, and it throttles distant workers in the unit tests.
- **5 further queries a second in an outage**, not 20: 12 of 16, and later 11 of 16 against 5 of 16 with only that changed. It is the most promising next step. Not kept, because a limit that blocked queries fill then rises four times more slowly, which fails unit tests.
- **Fixed rates of 4,500 refusals a second** left a slowed gateway 43 to 67% of its capacity.
- **Raw samples of the run queue** held the limit too low at 200 ms of worker latency, because answers arrive in batches.

Two unit bounds are wider than before. Without newest first, a query that is admitted under overload waits for up to 80 answers or 550 ms, not 50 ms. Blocked queries may delay others once, by 10 ms.

## Last measurements

These are of `0aee22f`, with the seeds 9101, 2 and 3, each alone on an 8-core VM. The VMs' speeds differ by up to a factor of two. `b376605` ran on the same VMs earlier.

| scenario, queries/s | passed | failures | `b376605` |
| --- | --- | --- | --- |
| `overload`, 5,000 | 6 of 6, with 36,000 to 57,000 answers | | 0 of 1, with 35,000 |
| `flood`, 300 | 3 of 3, with 29,000 to 30,000 | | 1 of 1, with 53,000, directly after 64,000 and 69,000 of `f7502b7` |
| `surge`, 500 | 3 of 3 | | 1 of 1 |
| `stalls`, `restarts`, `partitions`, 1,000 on eight cores | 3 of 3 each | | |
| `downloads`, 700 | 2 of 3 | no download completed | |
| `silences`, 1,000 on four cores | 2 of 6 | 1, 7, 7 and 224 avoidable; up to 253 late | 0 of 1 |
| `pauses`, likewise | 2 of 6 | 6 to 1,211 late; once 115 avoidable | 0 of 2 |

- In `silences` and `pauses`, the four cores are 96 to 100% busy for 6 to 8 s after the second outage, in passing runs too. The backlog is then 7.5 s old, so a few percent of speed decide. The second gate passed more often.
- `stalls` at 700 on four cores passed one run of four shortly before `f724312`, and `b376605` its one run. One gateway has a mild excess for 12 s, which `b376605` queues and this gate partly refuses.
- With 1 KiB, the gateway's profile has 10 to 14 points of overhead under overload. The load generator takes more: beside the same excess, sent to a listener that never accepts, 64 closed loops got 72 to 105% of the capacity (median 86%, six runs). Goodput was 74 to 93% of that control, and 63 to 82% of the capacity.

A narrower variant, which admits 5 queries a second only once nothing has been written for the delay target, alternated with `74ac32b` on 14 VMs. `silences` passed 9 times against 6, and `pauses` 11 times against 10. Not kept: that is within chance, and it delays queries to workers with 2 s of latency by 190 ms.
