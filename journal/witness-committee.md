# A committee of workers stands in for the archive's head

**Problem.** A scheduler that is reverted to a snapshot of its memory cannot tell. During an outage of the archive, it let gateways start on versions that had been replaced. Half of the workers sufficed as evidence, and each stored the archived sequence asynchronously.

**First guess, wrong:** write `worker.json` before reporting, and let a worker without it abstain. Reading the fence showed five more histories with the same wrong answer:

| history | what was missing |
| --- | --- |
| The revert follows the change within a heartbeat, and no worker restarts | Nobody had told the workers |
| A worker's disk is old rather than empty | A disk cannot show its own age |
| The reverted log commits other records, and its sequence passes the workers' | A sequence does not identify a record |
| Workers that were cut off and replaced return, and the reverted roster still names them | A vote never expired |
| The snapshot restores the last read of the archive and the monotonic clock | Evidence was recent, but not later than the gateway's report. This one needs no outage |

**Options.**

| option | outcome |
| --- | --- |
| Only the archive proves a leader | Safe and simplest, but every plain query fails ten minutes into an outage of the store |
| Only starting gateways need the archive | A running gateway that missed the change is renewed for ever, and none can restart in an outage |
| A majority of all workers confirms each decision | 2,000 to 20,000 messages each way for each publication |
| A committee confirms it | Chosen: 63 messages each way, in parallel with the write to the archive |

If a random third of a large fleet fails, a committee of 15 loses its majority with a probability of 9%, one of 31 with 2.7%, and one of 63 with 0.3%.

**Rule.** [The recovery rule](../docs/recovery-rule.md#rewound-machines) states it. Nothing is stored on a worker, so its disk is irrelevant. The lease also bounds the wait for absent members, and covers changes of the roster.

The first version let the leader infer the end of a lease from its last report. That is unsound: a barrier acknowledges every batch up to a number, lost ones included, so a worker can have a lease for a report that the leader never saw. Now only a worker that is alive in the committed state gets one, which every scheduler can compute.

**Costs.**

- If half of the committee fails at once, a decided change waits for up to one lease.
- If most workers restart together during an outage of the archive, or no leader exists for a lease, the history looks like a revert. The leader refuses until the archive returns or an administrator runs `recover`.
- Each acknowledgement follows a listing of the archive. That matters only if `grace_window` is a few round trips: one random simulation with about a second of it, and message delays near its heartbeat interval, now has a gateway that is stale part of the time.
- A starting gateway, `chunk list`, `dataset list` and a call that changes nothing each wait for one listing of the archive.

Corrections of 1 MB on 500 simulated workers, with 40 ms of latency, for the commit before and the commit itself. Each cell has the p99 of three seeds, in seconds:

| workers lost at once | before | after |
| --- | --- | --- |
| none | 2.29, 2.31, 2.34 | 2.29, 2.31, 2.34 |
| a tenth | 2.38, 2.32, 2.34 | 2.38, 2.32, 2.34 |
| half | 3.58, 3.37, 2.34 | **21.96, 21.46**, 2.30 |

There the write to the archive hides the votes. `BenchmarkThreeSites` has an archive without latency and only three workers, on three continents, so it shows their whole cost. Medians of three runs, in ms:

| leader's round trips; nodes' scheduler | before | after |
| --- | --- | --- |
| 90 and 180 ms; nearest | 1,024, 1,028, 1,017 | 1,036, 1,065, 1,049 |
| 90 and 180 ms; farthest | 1,200, 1,344, 1,322 | 1,835, 1,717, 1,740 |
| 180 and 220 ms; nearest | 1,456, 1,378, 1,406 | 1,618, 1,480, 1,502 |
| 180 and 220 ms; farthest | 1,711, 1,650, 1,697 | 1,798, 1,798, 1,828 |

**Why repairs stop too.** The goal was that repairs and drains continue through every outage of the archive. These two histories leave the leader, and all nodes that it hears, in the same state:

1. The archive fails, and most workers restart together.
2. A correction is published. Then the archive fails, the schedulers' machines are reverted, and most workers restart together.

So the leader acts alike in both, and whatever it does in the first must be safe in the second. None of these was built:

| option | outcome in the second history |
| --- | --- |
| repair as usual, and only renew no lease | A copy serves nobody until a snapshot lists it. That snapshot has the replaced version, and its number soon passes the lost ones, which were the last evidence of the revert. A gateway that returns from a partition would go back to the old rows. |
| finish drains | The volunteer is told to switch off a disk whose copies of the correction the leader does not know, and has not replaced. |
| download, but list and delete nothing | Safe, and it only saves the download time after the outage. No read gains a replica, no drain ends, and the origin stays the durable copy. It needs a second kind of cycle. |
| let workers store their position | An old disk brings back an old position, which is the second row of the first table. A mark in `/dev/shm` would cover restarts of the process within one lease, but no reboot. |

A rolling restart is no such history, because each worker catches up from a leader that the others prove. Repairs and drains resume by themselves when the archive returns, or after `recover`: `TestRepairsAndDrainsResumeAfterAllWorkersRestartedWithoutTheArchive`.

**Checks.** `archivemodel` has a counterexample for each of eight omitted parts. `committee_test.go` in `schedulercore` and `TestRewindWithoutAnyWitnessServesNoOldVersion` run the histories.
