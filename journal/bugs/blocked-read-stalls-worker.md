# A blocked read stalled the whole worker

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** While one read was blocked in the kernel, no garbage collection could finish, so the process stalled. This was shown in a test that blocks the call by seccomp, not on a real file system.
- **Cause:** Cached pages were read by a raw `preadv2(RWF_NOWAIT)`, which the runtime cannot preempt.
- **Fix:** Files are read by ordinary calls. A later [copy from a mapping](../cached-reads.md) avoided the cost, but could stall in a page fault, and was removed.
- **Cost:** A lightly loaded worker needs about 40% more CPU time, or 85 µs for each read. The probable reason is that an ordinary call wakes the runtime's monitor thread, which then polls. Where hundreds of workers share cores, as in `bench`, the query p99 rises to about 100 ms. Workers on their own machines were not measured.
- **Test:** `TestBlockedReadDoesNotStallTheProcess`.

These runs of 30 s had 360 workers, 6 gateways and 15,000 queries/s on 12 cores of a shared machine. No query failed.

| build | workers' cores | gateways' cores | query p50, ms | query p99, ms |
| --- | --- | --- | --- | --- |
| 673dc45 | 3.3; 3.2 | 3.3; 2.9 | 0.80; 0.85 | 8; 22 |
| 155c31d | 4.6; 4.5 | 2.9; 2.9 | 1.23; 1.35 | 105; 95 |
| 155c31d with only the raw read restored | 3.3 | 2.7 | 0.82 | 24 |

On 32 idle cores, three alternating runs of `fleet-1000`, shortened to 90 s, had a p99 of 2.4 to 3.5 ms at 673dc45, and of 83 to 96 ms at 155c31d, with about 10% more CPU time.

A further run of each build in the table, on a busier machine, was inconclusive: the workers took 3.5, 4.7 and 4.1 cores, and the p99 was 702, 90 and 110 ms.
