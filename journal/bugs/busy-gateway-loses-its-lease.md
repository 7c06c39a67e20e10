# An overloaded gateway on a fraction of a processor lost its lease

- **Found by:** an independent tester (a model) of the known issues.
- **Symptom:** With 5% of a processor, 3,000 clients and a `grace_window` of 3 s, most responses were `stale_snapshot`.
- **Cause:** The rates of refusals and of new connections assumed a whole processor, so they alone took all CPU time, and the control stream waited behind thousands of connections. `stale_snapshot` had no rate at all, so the clients' retries kept the gateway stale.
- **Fix:** Partial. The gate measures its share of a processor whenever its timer is late, and scales the rates of refusals. Scaling that of connections was [undone](cpu-quota-starves-new-connections.md). `stale_snapshot` counts as a refusal.
- **Cost:** On less than one processor, more of the excess times out at the client, instead of being refused. A stale gateway refuses at most 2,750 requests a second for each processor.
- **Open:** Short lapses remain with that window: at the start, before the share is known, and about every 8 s, when the clients' timeouts close thousands of connections together. The minimum limit of 16 queries is not scaled either. `TestOverloadLeavesTimeToRenewTheLease` models that, and is expected to fail.
- **Tests:** `TestRatesFollowTheCPUShare`.

Each run took 40 s, on a machine with a load average of 30 to 60. The "after" build also scaled the rate of connections.

| `grace_window` | build | runs | complete answers | `stale_snapshot` |
| --- | --- | --- | --- | --- |
| 3 s | before | 1 | 339 | 24,202 |
| 3 s | after | 6 | 975 to 1,913 | none in two, else 246 to 457 |
| 3 s | refusals scaled only (current) | 1 | 529 | 556 |
| 8 s | before | 1 | 352 | 319 |
| 8 s | after | 2 | 956 and 1,308 | none |

Two further changes did not end the lapses, and were not kept. A minimum limit of 2 had 25 refusals in one run. It would also throttle a gateway whose workers are distant. Throttling connections even while the run queue is short had 0 to 205 in four runs.
