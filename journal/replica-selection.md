# Replica selection

## Problem

With 5% of the workers killed, paused or ten times slower, no read may fail avoidably, the p99 must stay within twice the healthy p99, and extra reads within 10%.
One gateway of Fathom's fleet sends 133 reads/s to 2,000 workers, so it sees each worker about once in 15 s. Statistics by worker are therefore almost always
cold, and 5% of first attempts reach a faulty worker whatever the gateway has learned. The scheduler's `suspect` mark comes after three heartbeats, and never for a slow worker.

## Method

`go test -v -run TestTailLatencyWithFaultyWorkers ./internal/gatewaycore` drives the real read state machine in virtual time: 2,000 workers, log-normal latency
with a 5 ms median, 16,000 reads (two minutes) from the start of the fault, and no `suspect` marks. Reads run one after another, so the model has no queueing and says
nothing about load awareness. Each variant below was an edit of a scratch copy. All have failover and the bypass timer. The runs are deterministic, with one seed.

## Each mechanism alone

Sigma 0.4. Cells are p99 / p99.9 in ms, and extra reads.

| variant | healthy | killed | paused | slow |
| --- | --- | --- | --- | --- |
| uniform random choice | 12.6 / 18.0, 0% | 15.2 / 21.3, 5.4% | 508 / 1006, 5.5% | 71.9 / 114, 0% |
| only ejection added | 12.6 / 18.0, 0% | 13.1 / 18.4, 0.6% | 505 / 511, 1.9% | 71.9 / 114, 0% |
| only latency weights added | 12.6 / 18.0, 0% | 15.1 / 21.2, 5.6% | 14.6 / 507, 0.6% | 17.0 / 74.7, 0% |
| only hedging added | 12.5 / 15.8, 1.9% | 15.0 / 19.9, 7.4% | 19.1 / 29.2, 7.2% | 19.1 / 29.4, 7.2% |
| all three (chosen) | 12.5 / 15.8, 1.9% | 13.0 / 16.7, 2.5% | 14.9 / 19.9, 2.7% | 15.1 / 19.9, 2.7% |
| all three, hedging at p95 | 12.5 / 15.3, 3.9% | 12.8 / 15.7, 4.4% | 13.9 / 18.5, 5.0% | 14.0 / 18.7, 5.1% |

Only hedging bounds the p99.9, because it alone helps the first read of a faulty worker. Alone it spends 7% of a 9% budget; weights and ejection bring that below 3%.
Hedging at p95 gains 1 ms for twice the extra reads, and a cancelled attempt also costs its connection, so the delay is the p98.

The worst p99 ratio of the chosen design is 1.67 (sigma 0.1, slow: 10.5 ms against 6.3 ms), and its most extra reads 4.3% (sigma 0.8).
When latency is nearly constant, a hedged read takes the hedge delay plus one more latency, so the ratio approaches 2.

## Choices

- **Weighted random choice, with workers at or below the median counted as equal.** Always taking the fastest would send every read of a hot chunk to one replica, from all gateways at once. The limit is also capped at four times the p10, for two sites ([two-sites.md](two-sites.md)).
- **The hedge delay is capped at twice the p90.** The concern was that slow workers' own samples lift the p98 until nothing is hedged. The model did not confirm it: without the cap
  the figures at sigma 0.4 are identical, because a hedged loser gives no sample. The cap stays for the case of an empty budget, where slow reads do finish; that case is not measured.
- **A bypass timer outside the budget.** An empty budget must not leave a read on a paused worker. The delay scales with the hedge delay, so general overload does not triple the reads.
- **One connection for each read (HTTP/1.1).** A slow client then stalls only its own read, and the stall timer runs only while the gateway waits for the worker.
- **Engine queries are not hedged or resumed.** Their duration says nothing about the worker, and their bytes may differ between replicas.

## A wrong guess

The first version retried transient failures for three heartbeat intervals from the first failure. The multi-chunk fault test failed in at least 4 of 40 runs on a busy machine:
one replica answered 429, a second broke, and the third hung. The retry period passed while the read waited for the hung one, and it failed although the first would have served it.
Failed replicas are now retried for as long as one attempt may stay pending. `TestRetriesContinueBesideHungAttempt` failed before that change, and the fault test then passed 40 runs of 40.

## Cost

On a shared 32-core AMD EPYC VM with a load average of 50 to 250, so these are upper bounds:

| benchmark | result |
| --- | --- |
| `BenchmarkRead` (choice and bookkeeping of one read) | 2.1 µs on one core, 0.77 µs on eight; one allocation |
| `BenchmarkProxy`, 4 KiB rows | 10,700, 11,900 and 12,700 requests/s |
| `BenchmarkProxy`, 4 MiB rows | 1.1, 1.2 and 1.4 GB/s |

`BenchmarkProxy` runs the client, the gateway and the workers in one process on four cores, with mutual TLS to the workers. The gateway's own share has not been isolated.
