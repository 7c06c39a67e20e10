# Admission at a gateway

## Problem

The [promise review](promise-review.md) found that goodput collapsed under CPU overload (finding 13), and that the backlog after two outages of all workers timed out (15).
A query costs more when thousands run at once: it gets timers, bypasses and handshakes. All of them share the CPU, so all are late.

## Method

A gateway shares one core with one or two busy loops, and has 12 workers on other cores. The load is open-loop, with 10% scans, a heartbeat of 500 ms and a timeout of 10 s.
"Silences" drops the workers' packets twice for 6.5 s, 3 s apart. Only the gateway's binary alternates. The driver is not in the repository; `e2e/audit` has equivalent scenarios.
The host's speed varied by a factor of two within minutes, so most rows are single runs that show only large effects.

## Options

| option | why not |
| --- | --- |
| A fixed or adaptive concurrency limit | Queries that wait for one lost chunk, a distant site or a slow client would hold every slot |
| A threshold on CPU use or scheduler latency | It needs tuning, and reacts late |
| A dispatcher that sleeps or calls `Gosched` | The runtime runs it before it polls the network, so it would admit everything |
| One small batch after each network poll | Chosen. A pipe tells when the runtime has polled. An idle process polls within microseconds, so nothing waits without cause |

The first three were rejected by reasoning. Batches of 8 and of 32 for each processor had the same goodput in three alternations, and 32 caused twice the handshakes.
At 4 KiB the gate changed requests for each CPU-second by +1%, -2% and -8% in three comparisons.

## Each change

| change | workload | before | after |
| --- | --- | --- | --- |
| the gate | 3,000 queries/s on a third of a core; successes/s in windows of 5 s | 20 to 428 | 468 to 1,448 |
| the same | silences, 400/s, small answers; timeouts | 2,644 | 2,553 |
| a queued attempt has no goroutine, a cancelled one keeps its connection, and only a new snapshot wakes reads | the same | 1,663, 2,864 | 9, 155 |
| no read-ahead in a backlog | the same | 0; 5.2 CPU-s | 918, 0; 5.7 and 4.7 CPU-s |
| delayed reads pass the gate again, the oldest first | silences, 330/s, scans of 2.2 MB; failed scans and handshakes | 138, 780 | 27 (and 151 small queries), 341 |
| read-ahead waits only for the first chunk | the same | 27, 341 | 0, 322 |
| held reads ignore new snapshots | the audit's silences, three gateways on two cores of their own, five runs; all failures, and the avoidable ones | 353 to 1,674; 0 to 90 | 97 to 695; 0 to 48 |
| long answers yield | 500 small queries/s beside 32 downloads | 39% succeed (91% without any gate) | all, p99 25 ms |
| frequent cancellations shorten the queue | 1,500 answers of 1 MB/s, timeout 1 s; successes/s | 46 to 300 | 736 to 1,135 |
| excess long answers are refused | 30 downloads of 50 MB/s; successes of 810 | 78 (581 without any gate) | 508, and no timeout |

Reused refusals were removed, because an attempt that waits for a dial is now as cheap. With all workers killed for 4 s, three alternations took 3.7 to 4.0 CPU-s before and 3.4 to 3.9 after.

## What failed

- **The gate alone did not help a backlog.** Those queries were admitted during the outage, when the CPU was idle. Hundreds of connections then made each round slow, and a scan needs about 25 rounds.
  Now a delayed read leaves its connection idle until the gate resumes it, and idle connections also stop the dials.
- **Yielding after every 256 KiB** made a backlog much worse: 460 to 580 failed scans instead of 138. A suspended scan holds four connections, so the pool dialed 2,000 more. Only answers over 16 MiB yield.
- **Smaller batches while reads wait for connections**, and **charging slow handshakes to the dial budget**, gained nothing.
- **Counting only cancellations in the queue** missed short timeouts: most clients leave just after admission. Counting them against admissions instead of arrivals refused 1,500 to 3,300 queries of a backlog that would have drained.
- **A refusal that used its client's round** starved the faster of two clients. Both queues advanced at the slower one's arrival rate, so the other's oldest query had always expired.
  In virtual time, at 1.2 and 2 times the capacity for 60 s, they started 54,670 and 5,330 queries, and 48,291 were still queued. Now each starts 30,000. This was not measured on real processes.
- **Resuming a query last if it has under 500 ms left** gained nothing: 0 to 85 avoidable failures in 14 runs, against 0 to 48 in 8.
- A waiting query holds 43 kB of live memory, with no part above a quarter except stacks. It was left as it is.

## Limits

A backlog still times out if the CPU cannot drain it in time. In the audit's silences at 1,000 queries/s on four shared cores, the drain kept them 93% busy: gateways 39%, workers 33% and the client 13%. About a tenth of that was overhead of waiting.
With two cores for the three gateways, the queries that complete in the first second after the second silence are about 9 s old, so any stall of a few hundred milliseconds times some out.
While the queue first fills, new client connections take CPU time: goodput was a tenth to a half of its later value for 2 to 4 s.
The simulator has no model of CPU time, so it covers none of this.

## A connection closed without a response

The write deadline was the query's deadline. Bytes that were read just before it could not be written, and the header was already final. Writes now get one more second.
