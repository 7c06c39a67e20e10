# Property tests

## Problem

The package tests and the scenarios exercise cases that their authors thought of, mostly on roomy fleets. Nothing searched for states that
nobody had thought of, and nothing required the cluster to come to rest. `TestRandomClusters` does both; docs/testing.md says what it draws and checks.

## Design

- **The generator writes scenario text** and parses it, so a failing seed is readable. Operator actions, which the format lacks, are proposed to the log directly.
- **Each seed uses a random half of the actions.** Fewer kinds of event repeat more often, which reaches states such as seven restores in a row.
- **Chunks are about 1,000 bytes and a worker holds 1 to 16.** Most bugs below need a fleet in which one chunk matters.
- **"If the fleet can hold the data" is decided from the workers, not by the planner.** Adding spare workers to every seed would have been simpler, and would have
  hidden most of bugs 3 to 7 and 10. So unfinished work is accepted only if no running worker has room for it; only then do spare workers join, and all of it must finish.
- **Arbitrary changes go to their own dataset**, with an oracle of eight keys. The scenario's catalog assumes that every change succeeds, so it cannot take cancellations or bad objects.
- **A run ends once it has been at rest for a retention.** A seed costs about 28 ms of CPU.

## Bugs in the product

None broke P1 to P9. Bug 2 showed data that a visible change had replaced; the others are livelocks or starvation. Each fix has a regression test, which fails
without it. Seeds are those of the generator at that time, and may no longer reproduce.

| | seed, frequency | counterexample | cause | fix |
| --- | --- | --- | --- | --- |
| 1 | 178, 1% | Two workers pass chunks back and forth forever. | In the step that ends a move, the source's index entry lacked the chunk twice: as retired and as outgoing. The balancer took it for underfilled. | Reindex the source at once. `TestBalanceMovesEnd` |
| 2 | 282, 0.4% | "Delete 6:7" is pending, and "replace 0:7" becomes visible while key 6 still shows its old chunk; for good, if the deletion is cancelled. | A change waited for a pending deletion only where it added chunks, not wherever it replaced a range. | Replaced ranges count too. `TestReplacedRangeWaitsForAPendingDeletionInsideIt` |
| 3 | 480, 0.2% | A suspended change never fits again, and repairs find no room. | Its dependent stayed started, and held the space. | Suspension includes dependents. `TestSuspensionReleasesTheSpaceOfDependents` |
| 4 | 1902, 0.1% | A change is suspended and started every few seconds, and a drain never gets its space. | Suspension counted the replicas of draining workers; admission did not, and counted the change's own retired copies. Each round retired them again, so they were never dropped. | It stays suspended for three retentions, doubling, unless the fleet's room grows. That exception also lets a fragmented change start when workers join, not two hours later. `TestChangeThatNoLongerFitsGivesItsSpaceToADrain`, `TestSuspendedChangeStartsOnceCapacityIsAdded` |
| 5 | 3367, 1 in 4,000 | A chunk stays on one operator although another has room. | The last rung needs the queue to have stalled, and other demands that found no room counted as served. | Only an assignment counts. `TestDemandsWithoutSpaceDoNotKeepAnotherFromAFullWorker` |
| 6 | 17491, 1 in 20,000 | Every new change waits forever "for disk space, which change N gets first". | N was marked as starved, and then its dependency was suspended; the early return never cleared the mark. | Clear it. `TestStarvedChangeBlocksNothingWhileItsDependencyIsSuspended` |
| 7 | 17470, 1 in 20,000 | Changes that cannot fit take turns in blocking one that can. | Admission checked total space and the largest chunk, but an operator takes at most one copy of a change. | Check that bound before starting. `TestChangeThatOneOperatorHasNoSpaceForDoesNotStart` |
| 8 | 18323, 1 in 20,000 | A restore never ends, with a commit in every cycle. | A gateway of the old epoch complained of a worker ID that now named a healthy worker, which was declared dead. The copies of a dead worker that still reports were recorded and forgotten in turn, also without a restore. | Ignore complaints from another epoch, and unknown copies of dead workers. `TestFailureReportOfAGatewayInAnotherEpochIsIgnored`, `TestCopiesOfAnUnreachableDeadWorkerCauseNoCommits` |
| 9 | a known-fault test | On three workers, a correction whose third download is slow is suspended as "fragmented", and loses its two finished copies. | Finding no worker for a replacement counted as a lack of space. | It does not. `TestStalledCorrectionKeepsTheOldVersionVisible` |
| 10 | 101690, 1 in 8,000 | A bulk change is started and suspended forever. | A correction that depends on it outranked it, took its space, and could not finish first. | First fix: dependents yield whatever their priority, and do not start while a dependency lacks space. Seeds 253305 and 287367 still looped, because the correction could suspend its own dependency. So it now starts only once the bulk change is visible. `TestCorrectionLeavesSpaceToTheBulkChangeThatItWaitsFor` |

Bug 10 appeared only after coverage showed that no seed submitted a bulk change. The first versions of the tests for bugs 1, 3, 5 and 6 passed without the fix, and were rewritten.

## Faults of the simulator and of the conditions

- The simulator created no file for an empty chunk, so its verification failed.
- An old disk can bring back a damaged copy whose loss was already reported. The checker blamed the scheduler for listing it, but only a read can find the damage. It now counts as a new, undetected loss.
- A paced query notices its deadline only at its next read, and P6 was checked then, after the retention. It is now checked only up to the deadline.
- The checker used the scenario's settings and floors. It now uses each snapshot's own retention and grace window, which is stricter after a setting is raised and allows a drop after it is lowered and the hold has ended.
- `failed_avoidable == 0` failed 5% of the seeds. The report looks at a replica only when the read ends, so it also counts a replica that was overloaded, slow or without its copy when tried, a deadline that the client's pace used up,
  and a refusal by the stale rule just before W ends. The report keeps that definition. The property examines the attempts, and accepts only those cases. That is weaker than the report's count, so each seed now runs a second time with limits that can be met:
  no query capacity, no slowdown to 0.001, 12 more heartbeats of `max_query_duration`, which is never lowered. There the report's count must be zero. On the original scenarios that still fails 34 of 800 seeds, all at a deadline.
  The second run failed 8 of 2,000 seeds: a worker had answered that its damaged copy was missing, and downloaded it again before the read ended. The report's definition excludes a copy with an injected fault,
  but the simulator looked only at the end of the read. It now also looks at the time of the answer, as `bench` does, and 4,000 seeds pass.
- Convergence does not require a fresh gateway if `grace_window` is below six heartbeats: with a round trip of one heartbeat, the minimum of three is marked stale part of the time.
- A change need not fit in space that the replicas of dead and draining workers still need, and the deadline counts from the last finished change, because a 97% full fleet finishes about one change in each retention.

## Limits

- Round trips are at most one cycle. The worker core's own tests cover longer ones ([download-budget.md](download-budget.md)).
- A change that passes admission and is still too fragmented is retried forever, at growing intervals, and downloads its chunks each time.

## Runs

| commit | seeds | result |
| --- | --- | --- |
| several, while fixing | 1 to 73,000 and 100,001 to 150,000 | the failures above |
| 5f5fb23 | 200,001 to 300,000 | 2 failed: the rest of bug 10 |
| 97ed70a, after the last fix | 200,001 to 300,000 | **all 100,000 passed**, in 49 minutes of CPU and 14 minutes on 8 shared cores |
| 515f3b2, without the excuse for stale refusals | 300,001 to 400,000 | **all 100,000 passed**, in 35 minutes of CPU |

The range of 97ed70a had already exposed two failures. The last range is a fresh sample.

## Independent review of the changed checks

The review was independent of these changes. Each experiment ran seeds 1 to 800, unless it says otherwise. No change hides a fault of the present product; one would have hidden a regression.

| change | verdict |
| --- | --- |
| A refusal by the stale rule is excused | **Too weak, and removed.** Such a query is covered by P1, so the old check was right and the product wrong ([stale-rule.md](stale-rule.md)). The product was fixed, but the excuse stayed. With the old rule put back, 0 seeds failed with the excuse and 19 without it. The product passes 8,000 seeds without it. |
| A replica that was tried, and was slow, overloaded or without its copy, is excused | Accepted, and weaker than the report's count. The gateway did try it, and early deletions are checked separately. Without the excuse for a slow one, 2 seeds failed; in both the deadline passed during an attempt on that replica. |
| The deadline allows a heartbeat for each replica that failed (a41a1d0, not listed above) | Right: a connection to a cut-off worker takes that long to fail. |
| An empty chunk gets a file | Right: a fault of the simulated disk. No check changed. |
| A damaged copy on an old disk is an undetected loss | Right. A copy whose damage was found is already being deleted when it is reported, so listing it again is still a violation. |
| P6 is checked only up to the query's deadline | Right: P6 ends at `max_query_duration`, and `checkDeletion` still checks every deletion against the retention. |
| Each snapshot has its own retention and grace window | Right, and the running maximum is the initial design's hold after a setting is lowered. The floor now comes from the state under test; only `internal/checker` takes it from the scenario. |
| A gateway may be stale if `grace_window` is below six heartbeats | Accepted: it must still serve the newest snapshot, and a needless stale mark breaks no promise. Without the exception, 1 seed failed. |
| A change need not fit in the space that repairs need; the deadline restarts | Right. It restarts only at a new minimum of pending changes, so a livelock still fails, and all work must finish once the spare workers join. |
| `bench`: a URL that is read after its retention is excused (1e6f8d9, [chaos.md](chaos.md)) | Right. It counts from the latest possible time of the replacement, and both sides of the boundary are tested. |
| `bench`: niceness, concurrent injection, a scaled scrub, other datasets of an external cluster | No check or limit changed. Concurrent injection is harsher. The faster scrub shortens the time for which a copy stays damaged, as the scenario's other times are shortened. |

## Open: four seeds fail the strict check

Seeds 600,000 to 629,999 at 81ad5c1 had no violation of a promise. Four fail the check for satisfiable query limits: 611563, 611659, 612174 and 628808. In each, a paced scan reaches `max_query_duration` (3.4 to 6.8 s) with an explicit error, 7 to 85 ms after a later read of it began. The gateway was not at fault (e5cdb9b).
In the last three, no replica of an earlier chunk could answer for 2.65 to 3.7 s. The check now measures that time, and excuses a late read only if it would otherwise have had enough.
In 611563, a sole replica restarted while the request was in flight. The simulator dropped the request silently, where TCP resets it, so the read waited for its attempt timeout. It now resets.
