# Small changes

## Problem

With sites 90, 180 and 220 ms apart, and a store that answers in 50 ms, v0.5.0 served an append of 50 kB after 3.1 s. The target is a median of 1.0 s, and 1.3 s at worst.

## Method

The leader now records each change's phases, which `change status` shows. Each row below has the medians of 20 runs of `chunk put` on three emulated sites, in seconds from the program's start. The leader and the publisher were at the store's site. The machine had 32 cores and a load of 30 to 126. "Served" is what a poller of every gateway saw.

| with | submitted | assigned | downloaded | decided | published | released | served; worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| v0.5.0, 12 runs | | | | | | | 3.12; 3.89 |
| the timeline alone | 0.59 | 0.78 | 2.00 | 2.11 | 2.39 | 2.51 | 2.78; 3.26 |
| fewer waits between schedulers | 0.61 | 0.80 | 1.98 | 2.08 | 2.29 | 2.35 | 2.45; 2.64 |
| the object in its submission, and in the schedulers' caches | 0.10 | 0.29 | 0.49 | 0.85 | 1.06 | 1.12 | 1.21; 1.37 |
| probes from all schedulers | 0.09 | 0.28 | 0.47 | 0.56 | 0.76 | 0.82 | **0.91; 0.94** |

The first two rows have the same protocol, so they show the noise. The third has five changes, which were not measured apart: pipelined Raft entries and commit notices, the stored sequence sent directly, the end of the hold at the segment's PUT, a burst of worker reports, and streams that move to the nearest scheduler. In the fourth, the single call saves 0.51 s before the submission, and the caches 0.97 s of the download. That exposed a cold probe of three round trips before the decision, which the download had hidden.

`testbed append` later gave 0.94; 1.04 s, at a load of 210. The simulator predicts 0.85 s, without the program's start.

## The object travels with its submission

The leader validates the object, previews the change, stores the object, and only then proposes the submission. The design allowed the PUT to overlap the commit. That would save 50 ms, but each new leader would need to know which pending changes lack their object. In this order, no log has such a change.

The object's name derives from the call's receipt key, so a retry finds or repeats the same write. The client falls back to a separate upload after any refusal, which keeps one set of error messages and the repair of a rerun's object.

`TestSmallPutOutlastsAFaultAtEachWriteToTheStore` kills, pauses or partitions the leader at the object's PUT and at the next two segments' PUTs, with the store slow, down or ambiguous. It then deletes all scheduler disks after an acknowledgement. It found no fault.

## The cold download

We had attributed its 1.2 s to TCP, TLS and slow start. By the code, much of it is the cycle for which a worker waits after its first connection to an origin, so that late bytes cannot exceed its budget.

| option | download | readers | loss of the origin's site |
| --- | --- | --- | --- |
| first copies near the origin; computed, not built | about 0.12 s less than the last option | 90 to 180 ms more at two sites, until the copies move | no copy remains |
| bytes sent with the assignment; not built | one local round trip less than the last option | unchanged | unchanged |
| **holders read their scheduler's cache** | 0.19 s with the report, measured | unchanged | unchanged |

Sending the bytes unasked would bypass the workers' budgets. A read from the cache is an ordinary transfer, which the worker paces and verifies, and it falls back to the origin. The leader sends each object in up to eight pieces over separate connections, to avoid slow start.

## Leadership

Each scheduler measures its quorum's round trip and the store's latency. A path is three commits and four requests. Leadership moves for a gain of 150 ms and a fifth that has lasted 20 s, and that delay doubles with each move, up to an hour. `leader transfer` pins it until the next election.

## Under load

In `sim scenarios/live-head.yaml`, with 200 appends a second, one append in ten waited for a probe, because only small changes were probed ahead. A probe that expired between a report and its cycle also waited for the periodic check. Without those two waits, a 20 s run's p99 fell from 2.15 to 1.49 s.

The whole scenario now has a median of 1.27 s and a p99 of **1.51 s for appends, against a target of 1.0**, and a p99 of **2.97 s for corrections, against 2.0**. Beyond the idle path, an append waits for the cycle in flight three times, and for the archive's write in flight twice. We did not trace the corrections.

`testbed throughput` puts one row in each call. These runs took 15 s, at a load of 180 to 450 on 32 cores, so they show no capacity.

| sites | offered a second | served a second | until served: median; p99, s |
| --- | --- | --- | --- |
| three | 200 | all | 1.39; 1.74 |
| one | 200 | all | 0.81; 1.21 |
| one, at first | 2,000 | 130; 80% of the calls failed | 22; 36 |
| one, with back pressure | 2,000 | 835; none failed | 10; 21 |

We had expected the leader's work for a refusal to cause the collapse. It was mostly the client: it repeated each refused call on all three schedulers, with probes, several times a second. Such a refusal now has the detail `Overload`, after which the client doubles its delay up to 4 s. One client also keeps at most 896 submissions in progress. The three schedulers together use 3 to 5 ms of processor time for each put.

A call above the limit of pending changes is now refused before its requests are checked, and without a barrier. `bench-control --append-rates` submits batches, with 2,000 workers and 100 gateways. In one run it served 2,843, 3,324 and 2,984 a second of 3,000, 10,000 and 20,000 offered, and its median refusal took 0.14 to 0.23 s. Before that change, a run whose leader got twice the processor time served 7,314 of 10,000, and refused in 0.45 s. So the throughput holds, but these runs cannot show a gain. That benchmark repeats no refused call.

## The archive

A checkpoint is due only once the log has half its size, with each segment counted as at least 4 KiB. With a catalog of 197 MB and 100 appends a second, the former rule wrote 40 times the log. The new one writes at most three times the log, if segments have 4 KiB. This is computed, and a test checks the rule at 8 MiB.

We did not merge segments. That writes each record again, and adds a second kind of object to the collection's invariants. Instead, a recovery of that catalog reads up to 25,000 segments, 128 at a time.

Appends of one chunk have their own queue in the history, so they displace no correction.

## Recovery

The founder loaded the recovered state, and only then sent it to a follower, which loaded it in turn: 10 s of `dense.yaml`'s 115 s in [inventories](inventories.md). It now copies the staged checkpoint to both peers while it seals the archive, so all three load at once. We expect to save about half of those 10 s, and have not measured it. Followers cannot build that state from the archive, because it may come from the founder's disk.

## Rejected

- A follower that commits an entry on its receipt, since it and the leader are a majority. A delayed message from a leader that has since lost its disk would commit an entry that only one disk has.
- A `sync.Mutex` that is held across the network stops `synctest`'s clock. Both such locks are channels.

## What remains

- The decision and the publication are two commits, until generations replace the committee.
- [small-changes-under-load](small-changes-under-load.md) has the later work on the waits under load.
- `--force` needs one earlier call, for its base. A correction of 64 KiB or more uses the separate upload, so that it can have a patch.
