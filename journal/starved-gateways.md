# A gateway with a tenth of a core

## Problem

At full size, gateways on a host that had lost part of its cores let 45% of their failed queries time out, and served changes up to a minute late.

A first reproduction with `bench` showed almost nothing, because its 256 connections kept the queue in the client. The gateway cannot see that queue, and a closed loop of 256 clients looks the same. The fault needs a client that opens a connection for each waiting query.

**Method.** `bench` ran 12 workers, 10,000 chunks of 8 kB and two gateways, and lost three workers. SIGSTOP held one gateway (`GOMAXPROCS=4`) to 10 ms of CPU time in each 100 ms, as a quota does. A separate open-loop client sent it uncached queries for 30 s, with a timeout of 10 s. The snapshot lag is against the other gateway. The load average was 60 to 230 on 32 cores. Each cell has the worse of two runs, and the lag before has one run.

| queries/s × chunks | timeouts | refusals, p99 | answers | connections | snapshot lag, worst |
| --- | --- | --- | --- | --- | --- |
| 600 × 4, before | 0 | 6.3 s | 5,600 | 3,800 | 2.2 s |
| after | 0 | 0.57 s | 9,300 | 370 | 0.3 s |
| 1,000 × 4, before | 35% | 10 s | 1,900 | 16,700 | 4.0 s |
| after | 0 | 0.75 s | 7,100 | 780 | 0.1 s |
| 2,500 × 1, before | 69% | 10 s | 5,700 | 61,000 | 3.4 s |
| after | 21% | 9.9 s | 4,300 | 26,600 | 1.2 s |

## Cause

Deltas were not the cost. The gate tolerates a burst for 4 s. Meanwhile the client opened thousands of connections, each of which costs more than a refusal, and the rate limit on refusals then kept it opening more.

## Rule

The gate's sampler already knows how late its timer is, and how much CPU time the process got. If it is late for 60% of 750 ms on under a fifth of a processor, the process is starved for the next 5 s:

- A queue with a delay of 250 ms is overloaded, whether or not it grows.
- Four queries run, not 16 for each two processors, and the limit rises only while at most four goroutines are runnable. Go has no priorities, so a short run queue is what puts deltas and leases ahead of queries.
- Refusals may take two thirds of the CPU time, and connections get the rate of one processor.

The three were not measured apart.

**A wrong figure.** `bench` reported corrections of 16 to 30 s both before and after. Its watcher shared the flood's address, was refused each time, and ignored the snapshot number in the refusal. With that counted, the first two rows have a worst correction of 1.3 s.

## What remains

- At 2,500 queries/s, refusals of about 40 µs alone need the whole tenth of a core.
- The two known issues about a temporary excess stay. For its first six seconds, an excess of 50% that will pass is the same input as one that will last, and `TestOverloadKeepsTheGoodputAndEndsWithinASecond` requires refusals after five. See [the queue timeout](queue-timeout.md).
