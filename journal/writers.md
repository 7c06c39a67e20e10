# Writers, finalized keys and compaction

## Problem

A chain's head was a series of independent changes. A reorganization during a pending append was a conflict, two
pending appends could become visible in either order, and nothing merged their chunks. [docs/head.md](../docs/head.md)
has the rules that replace that.

## Order

**The catalog enforces the order, and everything else only makes it fast.** A writer's pending changes form a queue.
Those with a decision in force are a prefix, so a recovery, which publishes every decision, publishes a prefix too.
Withdrawing a decision therefore withdraws the later ones in the same record.

| how calls are accepted | result |
| --- | --- |
| Resolve each after its predecessor's commit | One call for each commit: about 5 to 10 a second on three sites. Not built. |
| Commit in any order, and hold early calls in the state | A refusal would come after the acknowledgement. Not built. |
| **Queue on the leader, and commit all consecutive calls at once** | One batch is in flight, so a call waits for half a commit more. |

An append is resolved before its predecessors are applied, and `Apply` refuses it as stale if they touched its keys.
Only the state after its predecessors may refuse a call, so any early refusal becomes a wait.

- **A sequence alone does not separate two processes.** A restarted writer reads the next sequence n, and sends another
  fork's block. Its predecessor's delayed call n+1 then fits. So each call of a `HeadWriter` names the fingerprint of
  the one before it.
- **A failure does not reset the sequence.** A delayed old call could otherwise take a reused number. The writer stops,
  until a call covers the failed change's first key or has a newer base.
- **Only a suffix of the queue is superseded.** Replacing a pending chunk in the middle would publish its successor
  beside a hole.
- **A reorganization requests the keys up to the last visible or pending one,** and not all keys, so that the appends
  above it do not wait for it.
- **A stamp has no field for its writer.** That would enlarge each of 6.5 million rows. A dataset has a list of the
  ranges that each writer decided last, which is one range unless corrections cut it. Dropping one only refuses.
- **A reorganization cannot split a chunk,** and its own chunk has several blocks. `HeadWriter` therefore rounds the
  finalized key down to a chunk's start. The leader does not round, so that a key that was set can be read back.
- **A call that timed out behind another is sent again at once.** It first waited for its predecessor's answer. One
  stall of 10 s then left a single call in flight for ever: a run fell from 200 to 4 appends a second.
- The planner reviews all chunks of a dataset whose definition changes. A finalized key bypasses that.

`TestRandomClustersWithAHead` found a deadlock in its first seed: on a full fleet, later changes took the space that
an earlier one lacked, and then waited for it. They are now suspended with it. About 2% of the seeds still failed,
because they restarted together with it, and took the fragments again. It now retries alone.

## Compaction

A merge waits until its group has eight times its largest chunk. In a model of the selection alone, an hour of 200
appends of 10 kB a second leaves 61 chunks, and rewrites each byte 2.7 times.

**Wrong guess: reading a merged Parquet file back with the same library verifies it.** parquet-go 0.34 refused two of
18 files of pyarrow, DuckDB and polars. With another seed it decoded DuckDB's delta encoding of `UINT32` to other values
without an error, and the check passed. The rows are now compared as the gateways' own reader returns them. If
that fails, the row groups are copied undecoded. That is not the default, because a row group for each block makes the
footer as large as the data.

**Wrong guess: equal Parquet types make the first file's Arrow schema valid for all.** Gateways returned the same rows,
but polars read null for the values of another enum, time zones changed, and an `int8` dictionary index overflowed.
The tests had merged each file with itself. The layout now covers the Arrow fields, and row groups with a narrow or
ordered dictionary are copied. Widening the index instead would change the schema that readers see.

## Measurements

The machine had 32 cores and a load of 105 to 240, so the times on real processes are upper bounds.

| run | result |
| --- | --- |
| `TestHeadRate` for 60 s: writer and compactor 200 ms from the schedulers, 6 workers, load 105 to 165 | 12,007 calls served in 62.3 s, and accepted after 0.32 s at the median, 1.29 s at p99. 816 to 1,695 visible chunks, with no trend. |
| the same for 48 s, at a load of 180 to 240 | 9,603 calls in 52.3 s. The compactor fell behind, to 6,923 chunks. |
| `scenarios/head.yaml`, shortened to 20 minutes: three continents | 240,014 appends, 290 compactions, at most 7,232 visible chunks. |

Two minutes of that scenario, from the call until every gateway serves it:

| appends | p50 | p99 |
| --- | --- | --- |
| independent changes | 1.11 s | 1.70 s |
| one writer, with three reorganizations | 1.18 s | 3.03 s |
| and a compactor | 1.33 s | 3.46 s |

## What remains

- **A reorganization takes two changes' time,** 2.1 s at the median in that scenario, and the appends behind it wait. It
  waits until the decided changes of its keys are visible, and meanwhile more are decided. Superseding the undecided
  ones at once would shorten that.
- A reorganization above 1 MiB is uploaded apart, and its holders read the origin over new connections. Raising that
  limit to 3 MiB for a writer works, but was left out: it could not be timed, and those bytes would share the
  schedulers' links with Raft. `testbed head` measures it.
- In order, one slow holder delays every later block. The compactor's downloads use whole budgets, which is the likely
  reason for the last row. Neither is confirmed by a timeline.
- Each append registers an upload, which the catalog keeps until `origin gc`: 17 million a day at 200 a second.
- The simulator's corrections stay out of the compacted keys. Only the catalog's tests and
  `TestHeadKeepsOneForkAndEveryCorrectionThroughFaults` race the two. `bench` ignores a dataset's `writer`.
