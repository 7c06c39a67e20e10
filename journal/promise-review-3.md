# Third independent review of the promises

The reviewer wrote none of the product. The review found one wrong answer, and seven stalls or unbounded states, of which two came from the fixes.
All eight are fixed. As in the [second review](promise-review-2.md), whose method and table of promises apply, random recorded runs found none of them.

## What was added to [`e2e/review`](../e2e/review/main.go)

| subject | method | check |
| --- | --- | --- |
| S3 (`-seaweedfs`) | Multipart uploads, URLs valid for 3 s, and `origin gc` twice a second. A third of the requests get 503, lose their response, or take effect up to 40 s late. | Each listed version keeps an object for `max_query_duration`, unless a restore discards it. |
| overload (`-overloads`) | 3,000 further readers without pauses on a gateway with one processor. A third have timeouts under 2 s. | Every body is exact, or a prefix with a visible abort. No read fails from 8 s afterwards. |
| P5 with peers | Proxies count downloads and uploads together. | Any one cycle, and any 5 s, within 2% for TLS and HTTP. |
| `--upload-limit` | Four workers have 3 MB/s. | All response bodies, over 5 s. |
| misreports | A proxy on the control stream forges confirmations, losses, failures, progress, numbers, accusations, unknown copies, conditions, specs and sizes. | All checks. P3 excuses only the copies whose confirmation was forged. |
| stalls (`-lasting-fault`) | One worker has one fault throughout. | Changes are served in 60 s. |

An upload counts in a cycle only if its request does too. With arrival times alone, a starved proxy showed 137%.

## Findings

| | at | fault | found by | fixed in |
| --- | --- | --- | --- | --- |
| 1 | 84fbbf0 | **P10: a proof of a file's last line feed passed as a complete, empty answer to any rows query.** One forging worker caused 332 wrong answers in 35 s, marked proven. | random spans of random files against a model | 01596c1 |
| 2 | d3bc1c8 | P11: one worker that restarted in a loop, or never completed its inventory, kept a restore from ending. | reading | f9c0ef9, 894f235 |
| 3 | d3bc1c8 | During a restore, one report could raise the epoch to its limit, after which no later backup could be restored. | reading | f9c0ef9 |
| 4 | d3bc1c8 | One worker could add 2,048 records a cycle to the replicated state without limit, and 4 MiB of unknown fields in its spec. | reading | f9c0ef9 |
| 5 | d3bc1c8 | P11: two very slow workers kept all of `origin_budget`. Corrections took 12,931 s at the median (`origin-budget-slow-worker.yaml`); now 81 s, and at most 400 s. | reading | 13abf5b |
| 6 | fe3e6b2 | P11: a worker that lost each copy after confirming it got the same repair for ever. | scripted workers | 13abf5b |
| 7 | f9c0ef9 | The fix of 4 stalled an honest worker with over 50,000 obsolete copies for ever. | reading the fix | 84fbbf0 |
| 8 | 13abf5b | The fix of 6 left copies that returned after a loss unlisted for 40 minutes, even of an unavailable chunk. | reading the fix | 0832780 |

The product's test of every span missed 1 because its one file had no final line feed. The recorder's forgeries missed it because they altered answers
or requests, and never chose a span. A forger that is caught once is quarantined: with two invalid spans in three, the same run showed no wrong answer.
The reviewer approved the first fix of 2, in which the simulator then found another hang.

After the fixes, 2.0 million combinations of a small file, span, query and resume offset, and 1.0 million altered, cut or substituted range proofs, gave no wrong answer.
Thirty random simulator scenarios with three sites and mixed faults had no violation and no unfinished change.

Open, and none gives a wrong answer or loses data:

- A worker counts each restore as a conflict over its name, and doubles its pause before it registers again. The fifth restore in 200 s took 32 s.
- A restore over long round trips can use several epochs: four in one run.
- A gateway that was cut off for 20 s still failed reads 8 s after the partition had ended.
- The simulator's check of P11 did not report finding 5.
- On 12 workers that were 72% full before departures, a simulated revert took 71 minutes.

Wrong guesses: reports of 4 MiB do not make a follower lose other nodes' reports, because batches may have 64 MiB. None of six scripted misreports postponed a change by over 21 s.

Not reviewed: Amazon S3 itself, the dashboard and the alert rules. Engine queries were only read. Clocks were not stepped again.

## Changed tests

The P5 check of `bench` equals that of b376605 for downloads, and adds uploads. The worker core's harness is as strict as it was then.
The counts of a migration's downloads, the slow schedulers' lease, the recovery from an overload and `sites/edits.yaml` were eased and then restored. These remain easier:

- Tests of real clusters, chaos included, keep their files in memory, so they meet no real `fsync`.
- Several tests have longer heartbeat intervals: the scheduler's API (10 to 20 s), a paused leader (2 to 20 s), stream errors (0.5 to 5 s), and the gateway's fake cluster (0.2 to 1 s).
- The test of slow scheduler disks may repeat one put, and the test of a leader transfer repeats it while it is unavailable.
- The migration tests end with a cycle of 3 s, and one with a longer `max_query_duration`.
- Under overload, an admitted query may wait 80 ms, or 550 ms for long answers, instead of 50 ms.

## Runs

Twenty-two earlier runs had 477,887 reads. Their alarms were finding 1, the 137% above, and the collection of an object that a restore had discarded; both new checks were corrected.
The runs below are of c8db10c. Reads include those that failed explicitly at a stopped or overloaded gateway. Loads are the highest before the faults.

| where | seeds | reads | changes | alarms |
| --- | --- | --- | --- | --- |
| 11 machines in three sites, 66% | 8411, 8412 (restores), 8413 (upgrade), 8414 (S3) | 134,489 | 869 | 15, see a |
| one machine, 61% | 8401, 8402 (restores) | 193,977 | 1,982 | 326, see b |
| one machine, 63% | 8406 (upgrade in reverse order), 8407 (finding 1), 8408 (finding 5) | 108,004 | 1,533 | 0 |
| one machine, 82% | 8403 (upgrade), 8404 (S3, restores) | 190,282 | 1,430 | 0 |
| one machine each, 41% | 8421 (upgrade), 8422 (S3) | 131,217 | 1,313 | 0 |
| one machine, overloaded | 8405 (timeouts only), 8423 (33,880 refusals) | 310,609 | 776 | 0 |

No answer was wrong, and no change was lost. The longest change took 39 s, and the fullest cycle had 101% of a budget, with framing.
The sites had round trips of 80, 150 and 200 ms, a partition of 20 s, and six power losses: of two worker machines, one of them with half of a patched copy written,
of the file origin, of a scheduler and gateway, of all workers, and of all schedulers and gateways.

All alarms were explicit errors for which the checker has no excuse. It was not changed.

- a. 13 `not_ready` from a gateway that started during a restore, and 2 timeouts for a chunk with two replicas in the lost site, and a forging worker as its third.
- b. `stale_snapshot` from a gateway that was paused for 18 s, and resumed during the restore of 32 s, in which schedulers send no snapshot.
