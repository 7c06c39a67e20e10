# A gap during an outage of the archive ended all leases

**Found by** independent testers (models) of the archive, of the issues on record, and of eased tests.

**Symptom.** While the archive was down, a joint restart of the workers, a partition, or a pause of the schedulers for ten heartbeat intervals stopped all repairs, and every query failed one `grace_window` later. So did the replacement of most workers, and `recover` then helped for ten intervals.

**Cause.** A worker votes only under a lease, which only a proven leader grants. The lease was short, because publications wait for absent members' leases, and it ended with the process. Once half had ended, no leader could be proven again.

**Fix.**

- During an outage, a proven leader also grants an *extended* lease of `grace_window`. The state records its end, so every later leader knows it. A majority of extended votes proves a leader, and a publication waits until half of the committee has its record, or has no such lease. A healthy archive ends those leases. They need command version 5, because a leader of v0.4.0 would not wait.
- A worker writes its position and leases to a mark in memory-backed storage before each report, and resumes them after a restart.
- `recover` gives up the silent workers. If they are most of the archived roster, the roster follows further churn for the rest of that term's outage.

`archivemodel` was extended first. It has a counterexample for each of eight omitted rules.

The first version waited for the newest lease of any worker. The simulator showed that a slow archive then postponed a publication for ever. A record now waits only for the leases that preceded it.

**Regression**, found by an independent tester (a model) of this fix. The state had one lease end for all workers, so a short outage stopped changes for `grace_window` if most workers had left before it. A barrier grants no lease to a worker that is not alive, so the state now keeps that end for each worker when it becomes suspect. Every leader knows it, also from a checkpoint. `TestPublicationWaitsForNoWorkerThatLeftBeforeTheOutage` and `TestPublicationWaitsForWorkersThatReturnedBeforeTheOutage` show both sides.

**Rejected.** Long leases at all times make every loss of half of the committee delay changes for `grace_window`. Resuming a vote if the worker's clock and the leader's have advanced equally needs the clocks of all three schedulers, because a paused leader can lead two rewound followers.

**Cost.** If most of the committee falls silent during an outage and stays away, changes wait afterwards for up to `grace_window`. Each report costs one write to a `tmpfs`.

## What remains, and why

A node may return with an old disk, and a rewind or a recovery can happen while the leader cannot read the archive. In each row, the leader and every node that it hears are in the same state in both histories, so it must refuse in both.

| harmless history | its twin, in which a renewal serves replaced rows |
| --- | --- |
| Most workers reboot together. | The archive returned, and they confirmed a correction. It failed again, the schedulers were rewound, and the workers rebooted with old disks. |
| Most of the archived roster leaves, one worker at a time. | Those workers came back to a recovery, which has the archive and their majority, and has published. If they had stored a successor roster, old disks have forgotten it: `archivemodel` has that trace. |
| Most workers are absent for longer than their leases, which are short if they left before the outage began. | A correction was published without them, and the schedulers were rewound. Avoiding it means that a lost majority blocks publications for ever. |

The first row includes a joint power loss, which clears the marks. A vote that a disk stores would come back with an old disk. The second includes workers that are drained and stopped cleanly, while the leader never changes: a majority of the former roster that has confirmed each successor can still return with old disks, and an unchanged leader is also what a rewind restores. After `recover`, further churn in that outage ends no lease.

At the brief's churn, the second takes an outage of 14 to 28 hours. A mark can be older than its worker's last report only if that worker ran in between without it, as an earlier release or with another `RUNTIME_DIRECTORY`, and then only until its lease ends.

**Tests.** `TestLeasesAreRenewedThroughoutAnArchiveOutage` and the others of `extended_leases_test.go`, `TestWitnessMarkResumesOnlyWhatRemainsOfTheLastReport`, `TestEveryProcessRestartsInAnOutageOfTheArchive`, `TestDownloadFromAPeerKeepsBothBudgets`, `TestRewindWithoutAnyWitnessServesNoOldVersion`. `TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage` shows what remains.
