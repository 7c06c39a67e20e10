# A verified load from several hosts

## Problem

One `bench` process cannot send and verify 125,000 queries/s: a query costs it about 80 µs, and one 32-core machine with the whole cluster saturates at 54,000/s. A row names the object that wrote it, so any process can verify an answer's bytes. But whether that object is the version in the answer's snapshot needs the snapshots, and the version that the cluster gave to each object.

## Options

Only the last was built. The others were rejected by reasoning.

| option | fault |
| --- | --- |
| Send every answer to one checker | It remains one process, and its traffic competes with the queries. |
| Write histories, and check them together afterwards | Four minutes are 30 million records to collect, and a run gives no verdict by itself. |
| Record each object's lowest and highest snapshot | The count of wrong answers is not exact, and an edit needs each query's range. |
| **Each process has its own subscription and checker** | Chosen. Each subscription counts as a gateway. |

Each process replays the scenario, which gives the same objects as the publisher's. I assumed that the list of changes would name their idempotency keys. It does not. The publisher submits overlapping changes in order, so the n-th listed change at a key is the scenario's n-th.

Reports hold only counts: latency buckets 2% wide, and failures by cause, for each second. They therefore merge exactly, which quantiles would not.

## Checks

The test inverts one byte, and has a proxy name an earlier snapshot for a correct answer. Both are counted as wrong.

On eight shared cores, 150 workers and two shares at 8,000 queries/s lost 15 workers and the leader by SIGKILL. None of 239,531 queries failed or was wrong. At 12,000/s, a query cost the workers 194 µs, the gateways 163 µs and the shares 78 µs, in one sample of 7 s.

## Limits

A share queries only the initial key ranges, with the initial popularity. It knows no faults, so it cannot tell which failures were avoidable.
