# The scheduler's packages, and one meaning for each word

## Problem

Package `internal/scheduler` had 56 files and 7,482 lines without tests. One struct, `server`, had 60 fields, and it and the
types that embedded it had 218 methods. Any of them could read the core or the state, with or without the mutex: only comments said
"requires the mutex". A unit test of a TLS throttle had to build a whole server.

The design review also found words with several meanings, and names that say when a rule came.

## Options

| option | result |
| --- | --- |
| Move only the leaves (memory limits, throttle, errors) | About 1,000 lines leave, and `server` stays as it is. |
| Move each job, with an interface back to `server` | The interfaces of the API and of the streams would repeat the core's methods, and the lock would stay a convention. |
| **Move the mutex first, and hand out a view** | Chosen. |

Only the third was built. `driver.Driver` owns the mutex, the core and the state. Other packages get a `driver.View`
from an event, a read or `Lock`, so code without the mutex has no name for the core. `process.Process` has what needs no mutex.
A job's own state is private to its package, and the compiler rejects a cycle. Two cycles became callbacks: from the archive's writer to
recovery, and from a submission to the API's authorization.

## Result

Lines are without tests.

| package | job | lines | methods of its largest type |
| --- | --- | --- | --- |
| `scheduler` | configuration, wiring, routes | 478 | 12 |
| `process` | identity, settings, tasks | 92 | 8 |
| `driver` | the mutex, events, proposals, reads, the wait for the archive | 832 | 33 |
| `apiserver` | SchedulerService: authorization, forwarding, handlers | 1,435 | 57 |
| `submission` | change requests to committed effects | 497 | 7 |
| `leadercommit` | a commit through any leader | 116 | 4 |
| `apicall`, `apierror` | the identity of a call; error codes | 206 | |
| `nodeserver` | streams, snapshot transfers, sources | 850 | 15 |
| `usageserver` | served bytes | 161 | 5 |
| `reports`, `peers` | reports to the leader; calls between schedulers | 449 | 6 |
| `objectcheck` | reads of the origin | 798 | 28 |
| `workercheck` | probes and audits | 298 | 7 |
| `archiver` | the leader's writes to the archive | 211 | 6 |
| `recovery` | from the archive, and from a backup | 686 | 15 |
| `conversion` | from an earlier release's log | 454 | 21 |
| `calllimit`, `handshake` | memory, calls, handshakes | 716 | 6 |
| `gauges` | the status as metrics | 133 | 2 |

The total is 8,412 lines. About 100 of the further 930 are two features that landed meanwhile. The rest is the price of the split: constructors,
imports and comments on exported names.

**Checks.** The sets of string literals and of test names were compared before and after, which would have shown a substitution inside a message.
The cluster tests, which use only `Serve` and the network, pass unchanged, also with `-race`, and so do the end-to-end tests of recovery, backups, the archive and
upgrades. No speed was measured. A view costs a read of the clock and a small struct for each hold of the mutex.

Three details differ. A leader's queue of reports is created at its first batch, and not with its route. The schedulers' names in a Welcome are sorted,
where they had a map's order. The gauge of streams is read under its own hold of the mutex.

## Words

| word | its one meaning | the other uses became |
| --- | --- | --- |
| revert | a change that undoes a change | *rewind*, for a machine that returns to an image of its memory. "Rollback" was taken by `restore`. |
| snapshot | a numbered routing state | *checkpoint* in `consensus` and `archive`, which used both words |
| admission | of queries | *accept* for joins and connections, `checkWriteSpace`, *reinstate* for a failed replica |
| mark | the file that detects an old disk | `RecordHeadNumber` in the archive, `slowPeriodTimeouts` |
| marker | a line in a report's plot | `tablesSignature`, `incompleteLine`, `hasCommentSign` |
| relay | a gateway that carries a worker's tunnel | *forward*, for a follower's calls to the leader |

Comments name releases v0.1.0 to v0.3.0, and no longer by commit. No package of the project has an alias, except the two generated ones.

## What stays, and why

- **`snapshots/` and hashicorp/raft's own names.** The library chooses them.
- **"Outdated".** Its three technical senses went with the mechanisms that the review replaced. What remains is the adjective, and the API's `skip_outdated`.
  The verbs "mark" and "admit" also keep their ordinary sense.
- **`HasRaiseToVersion2`, `UseSecondReleaseRules` and `IterateVersion3Records`** are in `migrate/frozen`, which is never edited.
- **Recovery outside package `recovery`.** It has all of recovery's I/O. The rule of when to recover needs Raft's internals (`consensus/recovery.go`), and the steps on the state
  must be deterministic (one file each in `catalog`, `placement` and `schedulercore`).
- **Call guards.** Of the review's ten, `import_key`, `import_hash`, `beginning` and `previous_deletion` were gone. `call_id`, `idempotency_key`, `expected_versions` and
  `cluster_id` are in the released API. `previous_call` and `previous_change` order administrative calls, which have no base: `TestAbandonedCallUndoesNoLaterCall` and
  `TestAbandonedDatasetDeletionKeepsALaterChange` cover that.
- **The large types of the cores.** `placement.State` has 185 methods, `catalog.Catalog` 159, `schedulercore.leader` 147 and `consensus.Node` 124. Each keeps invariants across
  its fields, so a split is a redesign and not a move. This is the largest remaining debt.
- **The cluster tests** stay in the root package, because they share one fixture and cross most packages.
- **Duplicates.** Without tests, generated code and the frozen copy, six pairs of places share five or more identical lines, and none more than seven. A common function would be longer.
- **Dead code.** `deadcode -test` finds no function, and a search for exported names without a use found one accessor, which is deleted.
- **Large files.** `schedulercore/objects.go` (409 lines) became three files, and certificate renewal left `client/retry.go`. No source file exceeded 422 lines.
