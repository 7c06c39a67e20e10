# Planner comparison

## Problem

The product's planner defines the ideal by conditions. Its peers define it by a hash, which is simpler and needs no history.
Is the extra code worth it? `sim --planner` runs two hash planners (`internal/sim/baseline`) under the same liveness
verdicts, state machine, collector and workers.

| planner | ideal | approach |
| --- | --- | --- |
| `hash-ring` | a capacity-weighted ring with distinct operators and loads bounded at 1.1 × the mean, recomputed when its input changes | orders every move at once |
| `hash-steps` | the same | two downloads a worker; repairs and changes first, and on the next member of the ring if the holder is silent or lagging |
| `incremental` | conditions | see docs/planner.md |

For fairness, each baseline starts at its own ideal; keeps a silent worker on the ring for `repair_delay`; hashes a chunk by
its first key, so that a correction moves nothing else; labels downloads truthfully, so that workers run repairs first; and
publishes in the cycle of the last confirmation. Recomputation is not batched, and its time is in `cycle_seconds`.
Neither gives hot chunks extra replicas, which a hash planner could also do.

Each figure is from one run, with the file's seed. The 32 cores had a load average of 60 to 600, so wall times are only roughly comparable.
No run had a violation, a wrong answer, an avoidable failure or an unfinished change.

## fathom.yaml

Commit 4beb11e, with 256 points a member.

| | `incremental` | `hash-steps` | `hash-ring` |
| --- | --- | --- | --- |
| correction p50 / p99 / p99.9, s | 41 / 42 / 80 | 41 / 66 / 80 | 41 / 79 / 1,841 |
| repair p50 / p99 / p99.9, s | 161 / 201 / 276 | 161 / 354 / 488 | 161 / 360 / 1,961 |
| bytes moved; of which balance, TB | 115; 0.13 | 183; 72 | 182; 72 |
| move amplification | 1.03 | 1.65 | 1.65 |
| fill max/mean | 1.07 | 1.20 | 1.20 |
| joiner fill p50 / p99, h; unfilled at the end | 3.4 / 4.5; 170 | 2.7 / 3.7; 73 | 2.7 / 2.8; 73 |
| retired bytes peak, TB | 3.0 | 7.4 | 7.4 |
| overload failures, for lack of hot replicas | 0 | 5.8% | 5.8% |
| cycle p50 / p99, ms | 0.6 / 7.6 | 0.9 / 194 | 0.8 / 190 |
| wall time, min | 7 | 16 | 17 |

With 2,048 points a member, at a36f346 on an idle machine, the baselines' repair p99 fell to 255 s (`hash-steps`) and 278 s (`hash-ring`), and their
amplification stayed at 1.63 to 1.64. docs/performance.md has that table.

## f1-join.yaml

Commit 0d3defa, with 2,048 points a member. The joiners' fair share is 2.97 TB. Every planner fills them in 2.38 h, the limit
of their budget, and no chunk is ever below its floor. The other load factors are values of `baseline.Config`.

| | bytes moved, TB | fill max/mean | retired peak, TB | longest cycle, ms |
| --- | --- | --- | --- | --- |
| `incremental` (stops at 95% of the mean) | 2.8 | 1.003 | 0.67 | 7 |
| `hash-steps` | 3.0 | 1.101 | 0.74 | 109 |
| `hash-ring` | 3.0 | 1.101 | 0.74 | 198 |
| `hash-ring`, load factor 1.25 | 2.9 | 1.175 | 0.68 | 245 |
| `hash-ring`, load factor 1.03 | 3.5 | 1.030 | 1.2 | 216 |
| `hash-ring`, load factor 1 | 5.7 | 1.003 | 3.4 | 495 |

## The trade-off

- **Bytes.** A hash ideal pays for a departure and again for a join. The product fills joiners with repairs, and pays once. Pacing the moves saves nothing: both baselines reach the same ideal.
- **Balance.** A ring buys balance with bytes, because each overflow displaces further chunks: the product's 1.003 costs it twice the bytes. Under churn it misses its own bound (1.20), since a source keeps a replica until the joiner has it.
- **Repair time.** The medians are equal: `repair_delay` and one transfer. The tails differ, because a hash cannot choose an idle destination. Substitutes for lagging holders are what takes p99.9 from half an hour to minutes.
- **What the baselines do better.** They fill joiners sooner, at their full budget, and have well under half the code.

The product keeps `incremental`.

## Wrong guesses

- 256 points a member seemed enough, as they balance the load. But the chunks of one arc have one successor, so repairs queue up on it, and the baselines' repair p99 above is pessimistic. With 2,048 points the join moves 3.0 TB instead of 3.2 TB.
- `hash-ring` at first waited for a full holder. On chaos.yaml, pending changes then deadlocked on the space that they held (seed 7 of 8 seeds: 74 unfinished). Since ec6ddca both baselines use the next member, and both finish 12 of 12 seeds.
- A consistent ring does not move F1's 30% of the chunks: it moves 1 to 2% of the replicas. It does show the rest of F1.

## Mutations

`internal/sim/mutation_test.go` removes one defence at a time, on fleets of 16 to 84 workers. The checker missed none. Figures are from the tests' first version, with 256 points.

| mutation | unmutated | mutated |
| --- | --- | --- |
| from-scratch ring at equal balance, 4 join 80 (F1) | 220 MB, onto 4 workers; queue of 2 chunks | 367 MB, onto 60 workers; queue of 58 chunks, or 580 budgets |
| the same without priorities, and 2 crashes (F1) | slowest repair 5 s | 61 s |
| unanimous watermark, 1 of 20 workers lags (F2) | 56 MB retired; slowest correction 1.1 s | 147 MB; disks full; 41 of 90 corrections unfinished |
| no retention, gateways lag by W/2 (F3) | no failure | 98 P1 violations; 45 avoidable failures |
| early publication | | refused by the state machine |
| forged confirmations | no violation | 20 P3 violations; 584 unavailable chunk-seconds |
| one budget overspent by 1% | no violation | 90 P5 violations |
| ignored capacity | disk use 1.0 | 1.5; 1,027 P7 violations |
| an old snapshot for a restarted gateway | refuses to serve while barriers are true | with forged barriers, 1 P2 violation |

A lag of ten cycles is far shorter than the retention, which would hide it. So the F2 test's worker lags for longer than the retention.
