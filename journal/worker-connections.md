# A gateway's connections to workers

## Problem

On [separate machines](separate-machines.md), a backlog took up to 9 s to drain and its oldest queries timed out. On [two sites](two-sites.md), so did queries to a cold gateway.

## Method

Real processes in a network namespace on a shared AMD EPYC machine, with a driver that is not in the repository. Traffic to workers passes through
a user-space TUN device that delays or drops it. The gateway shares one core with that device, and in the backlog runs also with a busy loop.
Load is open-loop, Zipf 1.0, with 4 kB answers and a 10 s timeout. Only the gateway's binary alternates; "before" is d512632.
The core's speed varied by up to a factor of two, so ranges over all runs are given, and counts are more reliable than times.

## Causes and changes

| cause | change | its own effect |
| --- | --- | --- |
| A failed dial failed one waiter, so each attempt dialed. | It fails all waiters, and the next is 50 ms later. | Connects, the client's included, fell from 10,000-15,000 to 5,000. |
| Reads slept in a random backoff, longest for the oldest. Queues were in order of arrival. | A successful dial wakes them. Queues are in order of query start, which a restart keeps. | Not measured alone. |
| Any queue dialed, also when CPU time and not connections was short. | A budget for further connections. | Cold handshakes fell from 3,300-3,500 to 2,100-2,200, with twice the final budget. |
| A read waited at all three replicas, and could send each a request. | Its requests are an eighth of a heartbeat interval apart. | Not measured alone. |
| The oldest requests had gone out on idle connections, and waited for TCP's retransmission backoff. So did SYNs. | `TCP_USER_TIMEOUT` of 2 s for such a request, and a new connect every 500 ms. | Not measured alone; the 7.5 s row below is its case. |

The user timeout applies only while a header is awaited. On a whole connection, one lost keepalive would end a long engine query.

## Backlog

24 workers, 3 ms round trips, 600 queries/s (300 in the 7.5 s row). Seconds from the return of the workers, or from the repair of the hottest chunk. Each cell is before, then after.

| fault | after; runs | oldest tenth answered | all answered | timeouts |
| --- | --- | --- | --- | --- |
| all workers refuse for 4 s | 7a7d0e2; 5 | 3.1-5.4; 0.3-2.7 | 3.6-6.3; 1.5-4.4 | 0; 0 |
| all packets dropped for 4 s | 77b3a0e; 3 | 3.1-4.0; 0.5-1.2 | 3.1-4.9; 1.6-2.2 | 0; 0 |
| all workers silent for 7.5 s, and restarted | 77b3a0e; 3 | timed out; 0.6-1.0 | 5.1-6.7; 1.5-2.3 | 296-538; 0 |
| half of the workers isolated | 77b3a0e; 3 | 1.2-2.0; 0.2-0.3 | 1.3-2.6; 0.5-1.4 | 0-64; 0 |

A later run of the last row took 0.8 s for the oldest tenth.

- **Shared failures made retries cheap, and so frequent:** 32,000 to 42,000 failed attempts, against 5,000 to 11,000 before. In three runs of the first row at 43f1f3c, on an unusually slow core,
  there were **2,171**, 0 and 0 timeouts, and before 1,070, 126 and 0. A read whose failure was shared now backs off for about a heartbeat interval and relies on being woken (7a7d0e2).
  That gives 11,000 failed attempts. Its gain in time is within the noise: without it, the oldest tenth took 0.9 to 2.1 s.
- A dial's timeout at first failed all waiters too, so reads of silent workers gave up early. A review found that (fixed in fc33bac).
- The drain is now limited by CPU time. A waiting query still takes about 70 kB of new memory. Load shedding came [later](admission.md).

### Attempts that cannot help

On separate machines at 0ae3c0c, a backlog kept growing for 4 s after the workers had returned, until it passed the client's share of the query limit: 142 queries got a 429.
The gateway's machine was saturated, and answered fewer queries than arrived. A higher limit would have hidden that, so two kinds of work were removed (57718f3):

- A refusal that several reads shared ends further attempts on that worker for a sixteenth of a heartbeat interval, without a goroutine or a dial.
- A read that is only queued at a worker which answers others starts no bypass.

The first row above, with two busy loops and 540 queries/s, beside a fleet benchmark:

| variant | all answered, s | slowest answer, s | bypasses | handshakes |
| --- | --- | --- | --- | --- |
| 0ae3c0c | 8.3, 3.8, 7.0 | 8.6, 6.0, 7.2 | 912, 2,453, 3,566 | 737, 511, 733 |
| reused refusals | 5.0, 5.0 | 6.7, 6.1 | 3,712, 3,102 | 650, 571 |
| both (chosen) | 3.8, 2.7 | 5.5, 5.3 | 78, 182 | 426, 373 |

There are only two runs of each new variant, and the times overlap with the best old run. The gain of reused refusals alone is not resolved, and [admission](admission.md) later replaced them.

## Cold gateway

960 workers, half of them 80 ms away, and 2,500 queries/s for 12 s from `/readyz` on. Two series of three runs.

| variant | runs | handshakes | slowest answer, s | answers over 1 s, of 30,000 |
| --- | --- | --- | --- | --- |
| before | 6 | 3,142-3,642 | 3.9-9.2, and once 4,553 timeouts | 8,228-29,887 |
| budget and P-256 | 3 | 1,475-1,803 | 4.4-9.0 | 4,452-29,845 |
| budget and a preference for connected replicas | 3 | 1,371-1,596 | 3.6-5.2 | 3,451-6,848 |
| all three (77b3a0e) | 6 | 1,141-1,312 | 0.8-6.1 | 0-11,205 |
| and no budget for a queue that round trips cause (43f1f3c, chosen) | 3 | 1,441-1,911 | 1.1-3.5 | 22-5,295 |

- **The budget alone harmed a small, distant fleet.** With 24 workers at 80 ms, the slowest answer rose from 0.7-1.8 s to 2.9-3.6 s. The exemption brings it back to 0.9-1.6 s.
  It uses the kernel's minimum round trip, because every duration that the process measures grows with its own overload.
- **The preference must be strict.** A replica's first latency sample includes its handshake, which can outweigh the factor of 256 that was tried first.
- **Key exchange.** The hybrid post-quantum exchange was over a third of a dial's CPU time, and signature verification a tenth. With P-256, `BenchmarkHandshake` (both sides)
  fell from 1.40-1.70 ms to 0.94-1.05 ms, and when resumed from 0.85-0.96 ms to 0.43-0.50 ms. The price: a future quantum computer could decrypt recorded reads.
  Connections that carry tokens or presigned URLs keep the hybrid.
- **Connecting in advance was not built.** Connections made at the start expire if the load comes later, and keeping them would put 300 on every idle worker.
- Peak resident memory under this load is 139 to 276 MB, and was 314 to 330 MB.

## A 503 after the gateway's own pause

`TestQueryWithoutBytesRestartsOnTheCorrection` once got a 503 at a load average of 120. Stopping its process for 4 s at a random moment gave one in 40 of 200 runs.
The pause used up the read's retry period, so it failed before the correction could arrive. The time for which a timer is overdue no longer counts: 0 of 200. The test is unchanged.
