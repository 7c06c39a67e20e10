# Design review

Five reviews of the layout, duplication, dead code and names, each made independently of the implementation. Only the last changed the product's behaviour, in one bug fix.
The first read samples and the output of analysers. The second read every change to the Go code, outside tests, from 37033e3 to ca69c31, and the README and the guides in `docs/`.
It searched the rest with `deadcode`, the import graph, and comparisons of lines and of function bodies.
The third, at d512632, read nearly all code outside tests of the scenario drivers, the CLI, the client, `consensus`, the scheduler's and the worker's shells, `chunkstore`, `origin` and `pki`.
It searched the cores and the data path only with tools: `deadcode`, a comparison of lines, and a type-checked list of the methods and fields that the product never uses.
It also ran the commands of the README and of the guides to the command line, publishing, the APIs, operations and migration, on `dev` and on a cluster made with `init`. It did not run systemd or a container.
The fourth read the new code of the planner, the cores, `router` and `workerclient` up to aac0516, as part of the third [promise review](promise-review.md#third-review).
The fifth read every change to the Go code outside tests, and to `e2e/audit`, from bce6cc7 to 7b9581b, the changes to `admission` up to d9d1b6e, and the README and the main guides. A comparison of lines found no logic written twice.

## What holds

- The cores import no I/O and read no clock. `internal/checker` imports nothing of the product.
- The simulator and `bench-control` drive the real cores. `bench` has its own snapshot decoder on purpose, so that it can check the product's.
- `deadcode -test` reports nothing. Without tests, it reports their fixtures and `client.Open`, which is public API. The longest handwritten file has 361 lines.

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
| second | `internal/assignment` held more than its name said | `nodeprotocol` |
| third | `controlbench` had its own copy of the snapshot header, the directory layout and the membership of `consensus` | `consensus.PreloadDirectory` |
| third | `sim` and `controlbench` each placed the initial replicas | `scenario.Placer`, with the simulator's algorithm. Four reports of `sim` are identical before and after, apart from wall times: `f1-join`, `chaos`, and mixed capacities under two planners. `bench-control` starts from another random placement than before; its figures were not measured again |
| third | `report` and the CLI each encoded indented JSON | only the CLI does. A report's JSON no longer escapes `<`, `>` and `&` |
| third | Four packages each replaced a file with `renameio`, and only two flushed the rename at once | `fsync.WriteFile` |
| third | `consensus` formatted the status line and header of its 101 response | `http.Response.Write`. An old and two new schedulers formed a cluster, and both builds led it |
| third | Only the simulator reported `workercore.FaultHash`. The real worker reports `FaultObject`, and the core treated both alike | removed |
| third | No use in the product: `Store.DeleteCorrupt`, `Status.UnknownCount`, `ReplicaStatus.Deleting`, `origin.Error.StatusCode` | removed |
| third | Files with two jobs: `cli/identity.go`, `config.go` and `node.go`; `worker/state.go`. `controlbench/load.go` generated no load. The worker named its addresses unlike the other roles | split and renamed |
| third | The docs omitted that SIGHUP stops a node, what a restore waits for, and a refusal of `migration finish`. They said that every timeout derives from two settings, showed the API's curl call three times, and used "chunk" and "origin" in the README without defining them | corrected |
| third | `pki` encoded `client.yaml` and validated dataset names a second time. `bench` and `sim` selected corrupt replicas differently. `backup` did not flush its rename. `Core.IsLeader` had no caller | `clientfile.Write`, `nodeprotocol.ValidateDatasetName`, `scenario.SelectReplicas`; flushed; removed |
| fourth | `router/spacing.go` also acquired an attempt's connection | moved to `attempt.go` |
| fifth | Of two clients that overloaded a gateway, the faster was starved, and its refusals came far past the wait limit | A refusal no longer uses the client's round ([admission.md](admission.md#what-failed)) |
| fifth | `Connection.ReleaseUnused` had lost its callers, and `releaseKind` existed only for it | removed |
| fifth | `deletion.submittedAt` and `abortedAt` held version IDs, not times | `submitVersion`, `abortVersion`. The checkpoint's fields keep their names |

## Right as it is

| finding | reason |
| --- | --- |
| `internal/forecast` has an ideal worker in place of `workercore` | The real core costs several events for each range of each download, and needs the leader's core and streams around it. `plan` must answer in seconds. The order of downloads is shared |
| `client`, `controlstream` and `pki` each fail over between schedulers | They share `addresslist` and `hedge`. The rest differs in substance: a client makes one attempt at a time, the attempts of a join overlap, and a node prefers its stream's connection |
| `internal/gatewaycore` has locks and atomics | Concurrent queries share its selector. It is deterministic on one goroutine, as in the simulator |
| `internal/snapshot` has its own B+ tree | The library's nodes cannot hold contiguous keys, on which the lookup time depends ([snapshot-layout.md](snapshot-layout.md)) |
| `internal/rows` has its own JSON scanner | It only accepts; the libraries decide on each row that it rejects. [fleet-tail.md](fleet-tail.md) has its gain |
| `TakeConnection` calls the gate under the pool's mutex | The lock order is always pool, `readPacing`, gate. The gate resumes reads outside its mutex |
| The CLI and the dashboard round durations differently; the client and the origin each classify HTTP statuses | Each is three lines, with another rule: a gateway's 501 is final |
| Three copies of the SplitMix64 finalizer | Two define checksums of the protocol, and the third the benchmark's data. None may change with another |
| `Planner.CheckSettled` has only tests as callers | It is a read-only check of private bookkeeping, like `State.CheckInvariants` |
| The dashboard's heading says "Laggards" | The scenario `f2-laggards` uses that word too |
| `sim` preloads by commands, and `controlbench` by checkpoint records | The first needs the state in its own process, and the second only a file |
| The scheduler, the worker and `controlbench` each arm a timer from a core's deadline | About five lines each, inside different locking and shutdown rules |
| `omit=Date` was dropped from `TestResponsesEqualThoseOfNetHTTP` | fasthttp omits `Date` only for a whole server, and discards a handler's value. No handler sets or omits it, and the package comment states the difference. Every script still requires a valid `Date` on both servers |

## Left

- `scenario` has its own, stricter rule for names.
- The fast path sends a `Content-Length` that a handler has set to nil, unlike `net/http`. No handler does that.
- Only tests use `httpserver.Config.Configure` and `Credentials.Authority`.
- The router's send spacing, pacing and repeated dials are retry policy outside `gatewaycore`, and the simulator calls neither `RetryWorker` nor `AwaitReconnect`. So its seeds do not exercise the gateway's handling of a backlog; unit tests and real processes do.
- The durations in `workerclient` (50 ms to 2 s) are fixed, and do not scale with `heartbeat_interval`.
- `workerclient/tcp_linux.go` and `socket/closed_linux.go` each reach a socket's descriptor. Both belong in `socket`.
- The planner indexes its workers by ID, which is never reused, so that slice grows by 8 bytes for each worker that ever joined.
- `Change.replacedRanges` is needed only during the submission, but is kept until the change ends.
