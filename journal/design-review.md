# Design review

A review of the layout, duplication, dead code and names, by someone who wrote none of the code. It changed no behaviour. It read tool output and samples, not every file.

## What holds

- The cores import no I/O and read no clock, and `internal/checker` imports nothing of the product.
- The simulator and `bench-control` drive the real cores. `bench` has its own snapshot decoder on purpose, so that it can check the product's.
- `deadcode -test` reports nothing. No handwritten file outside the tests exceeds 350 lines.
- A search found no diary outside `journal/`, and no reference to the development environment.

## Fixed

| finding | fix |
| --- | --- |
| Four copies of a sleep that a context ends, with three signatures | `internal/ctxtime` |
| Four copies of fsync by path | `internal/fsync` |
| The epoch's bit position was defined three times | `assignment.EpochShift` |
| `Core.CycleCount` and `Inspector.MeasuredFrom` had no caller; `deadcode` keeps exported methods of types that reflection can reach | removed |
| `planner/admission.go` also suspended changes | `suspension.go` |
| Metaphors: ladder, rung, census, misfit, room, obstacle, narrate | tier, replica summary, backoff, space, blocker, print progress. Older journal entries keep the old words. |
| The package table and the format table were incomplete | added |

## Left

- The constant for "no deadline" is declared in five packages. `precedes` and `isMember` are one-line copies in the planner and the baseline.
- `internal/forecast` has its own ideal worker in place of `workercore`, so a change of the download order must be made in both.
- The CLI and the dashboard format enums and durations separately, with slightly different output.
- `client`, `internal/controlstream` and `internal/pki` each loop over the schedulers, with different rules for errors.
- `internal/gatewaycore` has locks and atomics, unlike the other cores, because concurrent queries share its selector.
- `internal/state` and `internal/snapshot` each keep a one-line `GetEpoch`. `internal/assignment` now holds more than its name says; `nodeprotocol` would fit.
- The dashboard says "laggards", the scheduler core "complaint", and some messages and comments "room".
- `Snapshot.WorkerCount` and `client.Open` have no caller in the product, but are public API.
- `controlstream/stream_test.go` and `workercore/harness_test.go` exceed 350 lines.
