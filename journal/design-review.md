# Design review

Two reviews of the layout, duplication, dead code and names, each made independently of the implementation. Neither changed behaviour.
The first read samples and the output of analysers. The second read every change to the Go code, outside tests, from 37033e3 to ca69c31, and the README and the guides in `docs/`.
It searched the rest with `deadcode`, the import graph, and comparisons of lines and of function bodies.

## What holds

- The cores import no I/O and read no clock. `internal/checker` imports nothing of the product.
- The simulator and `bench-control` drive the real cores. `bench` has its own snapshot decoder on purpose, so that it can check the product's.
- `deadcode -test` reports nothing. Without tests, it reports their fixtures and `client.Open`, which is public API. No handwritten file exceeds 350 lines.

## Fixed

| review | finding | fix |
| --- | --- | --- |
| first | Four copies each of a sleep that a context ends, and of fsync by path | `internal/ctxtime`, `internal/fsync` |
| first | `planner/admission.go` also suspended changes | `suspension.go` |
| first | Metaphors: ladder, rung, census, misfit, obstacle, narrate | tier, replica summary, backoff, blocker, print progress. Older journal entries keep the old words |
| second | Eleven more handwritten sleeps, six ticker loops and three polling loops | `ctxtime.Sleep`, `Tick`, `Poll` |
| second | "No deadline" was declared in five packages, and the simulator relied on their being equal | `timeline.Never` |
| second | The order of downloads was compared in five places, and their categories were listed in the forecast and in the report | `nodeprotocol.Precedes`, `ComparePriority`, `GetCategory` |
| both | The epoch of a number was computed in three packages | `nodeprotocol.GetEpoch` |
| second | Three definitions of a worker whose replicas stay | `state.Worker.IsMember` |
| second | The CLI, the dashboard, the scheduler, the worker and `bench` each shortened enum names | `internal/enumname` |
| second | `controlstream/client.go` also made the unary calls, one of which had a file of its own; `bench/restarts.go` held methods of two types | `calls.go`; the methods are with their types |
| second | Two test files exceeded 400 lines | fixtures and the harness's `Output` have their own files |
| both | No caller in the product: `Core.CycleCount`, `Inspector.MeasuredFrom`, `Snapshot.WorkerCount`, `Node.Ready`. `deadcode` keeps exported methods that reflection can reach | removed |
| second | Names: laggard, complaint, strike, room, `isAble`, `DescribeVersions` | lagging node, gateway failure, failed attempt, space, `canOffer`, `FindVersionsByID` |
| second | The docs said that a gateway needs a restart for a renewed certificate, gave the old snapshot's size and GC behaviour, omitted two packages, and used "floor" and "barrier" without defining them | corrected |

## Right as it is

| finding | reason |
| --- | --- |
| `internal/forecast` has an ideal worker in place of `workercore` | The real core costs several events for each range of each download, and needs the leader's core and streams around it. `plan` must answer in seconds. The order of downloads is shared |
| `client`, `controlstream` and `pki` each fail over between schedulers | They share `addresslist` and `hedge`. The rest differs in substance: a client makes one attempt at a time, the attempts of a join overlap, and a node prefers its stream's connection |
| `internal/gatewaycore` has locks and atomics | Concurrent queries share its selector. It is deterministic on one goroutine, as in the simulator |
| `internal/snapshot` has its own B+ tree | The library's nodes cannot hold contiguous keys, on which the lookup time depends ([snapshot-layout.md](snapshot-layout.md)) |
| The CLI and the dashboard round durations differently; the client and the origin each classify HTTP statuses | Each is three lines, with another rule: a gateway's 501 is final |
| Three copies of the SplitMix64 finalizer | Two define checksums of the protocol, and the third the benchmark's data. None may change with another |
| `Planner.CheckSettled` has only tests as callers | It is a read-only check of private bookkeeping, like `State.CheckInvariants` |
| The dashboard's heading says "Laggards" | The scenario `f2-laggards` uses that word too |

## Left

- `internal/assignment` holds more than its name says. `nodeprotocol` would fit.
- `controlbench/preload.go` repeats the header and the directory layout of a snapshot of `internal/consensus`, and places replicas with other code than `sim/preload.go`. A change of that format must be made in both.
- `internal/report` and the CLI each encode indented JSON, and only the first escapes HTML.
