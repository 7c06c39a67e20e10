# Recovery from the archive

## Problem

Fifteen of the known issues of 43b8777 (rows 9 to 13, 15, 17, 20 to 22, 37 and 49 to 52) came from guessing what the schedulers' disks had lost: epochs from clocks, revocations from votes, and the order of changes from an operator's repetitions. The archive records those facts.

## Decisions

The alternatives here were rejected by reasoning, and not built.

| question | chosen | rejected |
| --- | --- | --- |
| How does Raft continue? | A new history from a stored checkpoint, and a restart within the process. | A forced vouch with a higher term: the absent member may have applied entries that the others lack, and cannot take them back. |
| Who may vote in it, with the third absent? | The processes that the seal names. They cannot have forgotten a vote of that history. | Any empty member: that is the two-leader case of the recovery rule. |
| Do members stop before the seal? | No. A seal is safe at any time. | A prepare phase, which needs an abort when the store is down. |
| Which member recovers? | Each nominates one, so two majorities that share a member rarely compete. | A race for the slot, which can use up epochs. |
| What does a reboot of all three cost? | An epoch, since it looks like three old disks. | Continuing if the log matches the archive: placement numbers could repeat. |

## Time

Seconds from emptying all three disks until every gateway serves a new deletion, with 2,000 workers, 200,000 chunks and 300 gateways. The command is `bench-control scenarios/fathom.yaml --skip-registration --duration 2s --repeat 1`. Runs alternated, on one 32-core machine with load averages of 19 to 39.

| inventories | seconds | cycles |
| --- | --- | --- |
| one operation to record each copy, and one to list it | 38.1, 37.2, 35.7 | 211, 210, 212 |
| one operation for each worker, which lists its visible versions; no reviews during the backlog | 26.7, 23.5, 18.9 | 78, 105, 118 |

The first form took 52 s and 93 s at load averages of 96 and 246. The parts of the second were not timed apart, and the two binaries also differ by unrelated commits. Seven seconds are fixed waits: one before the nomination, and six for the fence.

## What failed

Tests on real processes and reviews found these after the first version:

- **An archive that was rolled back, with all disks lost, was served silently.** Heartbeats now carry the archived sequence, and nodes report it to a recovery.
- **A backup that filled a cluster while every node was stopped repeated an epoch and a version ID.** I had deleted raised epochs as unnecessary. Without the archive, only the nodes know the epoch. Such a restore now waits for a worker, and seals once more above the nodes.
- **An outdated archive could replace newer disks,** after an upgrade was undone and repeated. That looks like disks from before the upgrade, so it is refused.
- **Holders that had lost only the new schedulers were no longer routed.** Running gateways now keep the former epoch's holders as last candidates.
- A revoked worker counted against the majority, and a nominee that could not use the store was never replaced.
- The archive shows no revert that lost only placement commits, and the nodes that had applied them would wait forever. A gateway or most workers with a higher number now start a recovery.
- Each restart waited a second for idle HTTP/2 peers. Its shutdown timeout is now 200 ms.

## Outdated archives after every node has restarted

A rolled-back store, and one that a move left without a pointer, were still served silently once the nodes had restarted: a recovery ignored the sequence on the workers' disks. Counting it was one line. Reading the rule again showed four more ways around it:

| case | now |
| --- | --- |
| Each seal adds a record, so a second recovery could pass the witnesses' sequence. | The catalog keeps the sequence of the earliest unfinished recovery. A record ends that, and no heartbeat carries a sequence until that record is archived. |
| Witnesses were counted against the archive's roster, which is as old as the archive, or empty. | Over a third of the workers that know a sequence suffice. An empty roster waits for a worker. |
| A new leader inherited the majority, but not the witnesses. | A refusal clears the majority. |
| The refusing leader acknowledged calls, which the remedy then discarded. | It refuses them. Calls before the first witness reports, and revocations, pauses and cancellations, are still accepted. |

With two origins, a recovery took the first that had an archive. Taking the higher epoch and sequence is wrong too, since a refused recovery has sealed the outdated one. So it refuses, and a running leader adds the pointer. The cost is that an origin which does not answer delays a recovery, unless `--archive` is set.

A rollback by less than a heartbeat, or with every worker's `worker.json` lost too, has no witness.

The leader also reads the archive's objects in rotation. At 1 MiB in 20 s it reads 4.5 GB a day. Reading everything in each check would cost 86 GB a day for a checkpoint of 20 MB.

## 45 million replicas

Two minutes leave 2.6 µs for each replica. Each inventory entry had edited the routing snapshot, created a planner task and caused a scan of its worker's records, and each page of 2,048 was answered by the worker's full assignment.

Now the snapshot has no replicas until the recovery ends, and is then built once. The planner scans at that point too, and large deltas are paged. These changes were not timed apart.

- The planner's backlog had been what kept a long recovery from ending between two pages of inventories. Progress of an incomplete inventory now does that.
- Random clusters found a leaked task: a version was reviewed below its floor, and an inventory then settled it unseen.

That still missed the target; `inventories.md` continues. With all processes on six shared cores, a leader served 38 s after the disks were emptied, having loaded the catalog three times in sequence: from the archive, on the founder and on a follower. It then recorded about 110,000 replicas a second. The run was stopped after six minutes, at two thirds. The leader's profile is mostly cache misses in the two lookups of each entry, which run on one core under its mutex.
