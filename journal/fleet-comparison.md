# Patches and the new planner on 1,000 processes

Each comparison alternates with b376605, three times, on an otherwise idle 32-core AMD EPYC virtual machine. The runs are shortened to 8 s of warmup, 45 s measured and 10 to 12 s to settle,
with the crashes, the pauses and the loss of the leader at 10, 20 and 30 s. Each has 60 corrections, and most end before their last repairs. Each commit runs its own `bench`.
No run had a violation, a wrong answer, a failed query or an unfinished change.

## Edits

`scenarios/extra/fleet-1000-edits.yaml`, at 40,000 queries/s. b376605 has no patches, so it downloads each correction whole.

| | b376605 | cf6751d |
| --- | --- | --- |
| correction p50, s | 3.92, 3.92, 3.92 | 0.066, 0.086, 0.056 |
| slowest correction, s | 4.0, 6.0, 8.3 | 3.7, 3.7, 2.1 |
| bytes for changes, MB (18 are appends) | 198, 198, 199 | 20, 20, 19 |
| share of moved bytes from the origin | not reported | 11%, 11%, 12% |
| repair p99, s | 20.1, 29.8, 20.0 | 20.7, 20.7, 20.9 |
| query p50, ms | 0.88, 0.86, 0.88 | 1.4, 3.0, 1.6 |
| query p99, ms | 5.8, 2.9, 2.9 | **34, 90, 37** |
| CPU time of the whole run, s | 2,324, 2,231, 2,289 | 2,609, 2,705, 2,609 |

The query p99 misses its target of 10 ms. The likely cause is that 14% more CPU time saturates the machine: at half the rate, below, it is under 4 ms. One query took 6.9 s, which was not investigated.

## An unequal fleet

`scenarios/extra/fleet-1000-unequal.yaml` with 2,200 chunks, three quarters of the capacities and 20,000 queries/s, and without `slow_workers`, for which b376605's `bench` has too few file descriptors.

| | b376605 | 891328d |
| --- | --- | --- |
| start and initial load, s | 63, 60, 63 | 37, 38, 38 |
| rewrite p50, s | 8.5, 8.4, 8.5 | 0.76, 0.64, 0.64 |
| slowest rewrite, s | 17.0, 25.1, 17.0 | 1.5, 2.1, 1.4 |
| repair p99, s | 37, 37, 39 | 30, 26, 23 |
| amplification | 1.16, 1.15, 1.09 | **3.49, 3.48, 3.45** |
| max/mean fill | 1.19, 1.17, 1.33 | 1.32, 1.43, 1.33 |
| query p99, ms | 2.9, 2.7, 2.6 | 3.7, 3.5, 3.4 |

The speed costs bytes. Changes go to the fast workers, and are moved off them afterwards: 740 to 750 MB for balance, against 30 to 50 MB.
The measured changes are only 204 MB, so most of that probably follows the initial load, which had ended 8 s before the measurement.
Single runs of `74ac32b` agree: 3.58 with that warmup, and 1.59 in the 90 s after a warmup of 150 s. Their slowest rewrites took 1.9 and 2.2 s.

## The unchanged file

Both runs are of `932802a`, on another 32-core machine than the above. Neither had a violation or a wrong answer. b376605 had [no failed query](figures-b376605.md), but was not run beside them. Saturation is the likely cause; no profile was taken.

| cores | failed queries | query p50 | correction p99 | repair p99 |
| --- | --- | --- | --- | --- |
| 30, with tests on the other two | 918,113 of 19.4 million | 4.4 s | 5.2 s | 22.4 s |
| 32 | 1,002,971 of 19.2 million | 1.9 s | 5.4 s | 25.3 s |

## Its two causes

A profile showed 350 µs of worker time for each query, 22% of it in the runtime's monitor thread: proofs had lost the raw file reads ([verified-reads.md](verified-reads.md)). The other cause was the host, which at times withheld half of the CPU time (steal). I had not recorded that before.

| build | steal | failed queries | query p50; p99 | correction p99 | repair p99 |
| --- | --- | --- | --- | --- | --- |
| `f9c0ef9` | 0 to 9% | 0 | 1.0 ms; 7.8 ms | 3.8 s | 20.2 s |
| `74ac32b`, beside other work | 0 | 0 | 1.6 ms; 2.1 s | 4.3 s | 19.6 s |
| `c8db10c`, the same product | 4 to 48% | 67,953 | 2.7 ms; 5.1 s | 5.2 s | 19.7 s |
| b376605 | 0 | 0 | 0.8 ms; 2.2 ms | 4.1 s | 18.2 s |
| `d5e767f`, the same product, directly after it | 0 | 0 | 0.9 ms; 2.4 ms | 3.8 s | 19.9 s |
| 376c3d9 | 0 to 2% | 1,610,251 | 5.0 s; 10 s | 6.3 s | 19.3 s |

That pair took 13,107 and 13,441 CPU seconds. Runs cut to 40 or 45 s, without crashes, on a shared host:

| warmup | build | query p99; failures |
| --- | --- | --- |
| 10 s | b376605 | 1.4 s; at 40% steal, 1.2 of 2.1 million failed |
| 10 s | `74ac32b` | 3.2 s; beside other work, 90,036 failed |
| 20 s | `f9c0ef9` | 24 ms |
| 20 s | `74ac32b` | 210 ms, 61 ms |
| 20 s | the same with a minimum concurrency limit of 256 | 48 ms |

Wrong guesses: that the gateway's limit caused the tail, and that workers need `runtimetuner` back. With 60 workers on contended cores, that saved at most a tenth of their time, which was the resolution of the measurement.
