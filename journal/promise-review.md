# Promise review

An independent review, by someone who wrote none of the product. It read the safety-critical code for counterexamples, and built `e2e/audit`, which
uses only the binary, HTTP and files. To repeat it:

    go test ./e2e/audit -run Faults -v -timeout 1h -seed 100 -seeds 8 -rounds 3

## A run

A `dev` cluster of 6 workers and 3 gateways holds 8 MB, with disks that reach 99% and a budget that binds. Four publishers overlap with corrections, N-to-M changes,
deletions, wrong hashes, cancellations and abandoned attempts. Seven readers send rows queries, slow reads of everything, listings paged across gateways and ranged reads of old URLs.
Three concurrent sequences of faults hit workers (pause, kill, empty disk, old disk, bit flips), schedulers (the same without bit flips, and all three killed), and gateways and the origin
(pause, kill, a gateway cut off). The retention is lowered and a worker drained meanwhile. Then come a backup, a change behind an isolated gateway, a restore,
and a second restore after every node was killed and the schedulers emptied.

The model of each snapshot comes from what the publishers sent. Each rule uses bounds that hold on a machine of any speed, so the same rules ran at a load average of 400 to 600.

## Promises

| promise | rule of the checker, or other check |
| --- | --- |
| P1, drop rule, lowered retention | `P1 files`: a listed copy stays on disk for the retention after it was last known to be listed. `P1 availability`: a failed read needs a floor of faulty copies |
| P2 | `P2 listing`; `P2 monotonic`, also across restarts and restores |
| P3 | `P3 floor`; `P3 files`: each new file has the publisher's bytes; `wrong hash`. Distinct operators: code reading only |
| P4 | `P4 catalog` and `P4 numbers`, on linearizable reads, with paused and killed leaders |
| P5 | `P5 budget`, from the files, with two cycles of slack. It does not see cancelled transfers or uploads; `bench` measures those on the wire |
| P6; a broken answer is a correct prefix | `P6 rows`, `P6 bytes`: length and hash of every answer. `P6 gaps`, `query timeout`, `error codes` |
| P7 | `P7 capacity`, from the files |
| P8 | `P8 acknowledged`, `P8 once`, `refusal` |
| P9 | all rules, with empty and old disks. Wrong clocks: not run; the cores that were read take only a monotonic time |
| changes are atomic and ordered, and end explicitly | the model; `change order`, `cancellation`, `failure` |
| a cursor never mixes snapshots; a URL never changes, and lasts for the retention | `P2 listing`, `P6 bytes`, `URL retention`, `version IDs` |
| `min_snapshot` | `min_snapshot` |
| stale rule | `stale header`; `P1 refusal`: no covered snapshot is refused; the run waits until an isolated gateway is refused |
| `--wait` | `wait`: no later read is older, on a gateway that was provably in contact. About 100 pairs of change and gateway in a run |
| restore | `restore epoch`; the model loses exactly the changes after the backup |
| drain, repair, no leaked copy | the run waits until the worker is empty, every floor is met, and the disks hold exactly the listed copies |

Not checked here: engine queries, revocation, full disks, S3, and power loss that drops unsynced writes. `e2e` covers the first four.

## Findings

| | finding | found by | state |
| --- | --- | --- | --- |
| 1 | A second restore on empty schedulers reused the epoch of the first if all nodes had restarted. Gateways served lower numbers (P2), and version IDs could repeat. Workers of a still higher epoch kept the restore from ending. The stored epoch was in the Hello, which the leader never saw. | reading; seeds 1 to 3 at 1e6bac3 | fixed: `TestRestoreExceedsTheEpochOfARestartedWorker` |
| 2 | A gateway reported a snapshot before queries could pin it, so `--wait` could return first if that goroutine stalled. | reading | fixed: `TestReportedSnapshotIsAlreadyServed` |
| 3 | When a scheduler with gateways but no worker went silent, the leader gave those gateways no time to reconnect, and `--wait` skipped them. | reading | fixed: `TestGatewayOfASilentSchedulerHasTimeToReconnect` |
| 4 | A worker never sampled the last number of a burst. If the cluster then stayed quiet, it served replaced versions to an isolated gateway for the whole retention. | reading | fixed: `TestStaleQueryIsRefusedAfterABurstOfCommits` |
| 5 | If no node of the earlier restore connects during the second, the epoch is still reused. A returning worker's copy could then be listed under a reused ID without a hash check. | reading | fixed in 24b2d8f: an unknown copy is recorded only if its hash matches. `TestCopyOfAnotherObjectUnderAKnownIDIsNeverRecorded` |
| 6 | The docs omitted that refusals start later than W and that a restarted worker delays them, what `--wait` skips, and that a suspended machine stops a gateway's clock. | reading | docs corrected |

The [stale rule](stale-rule.md) is sound: a worker's time of applying a number is never before its commit, so it refuses nothing that P1 covers unless a request is in transit for longer than the attempt timeout.
It is weaker than the initial design's, but every answer that it lets through is marked stale. One case remains: a restore that takes longer than W counts as a newer snapshot, so the versions that it loses are refused before it ends.

## The checker can fail

Every run edits its own record in 19 ways, and requires the matching rule to fail. Five defects were also put into the product (325168b, seed 31):

| defect | rules that failed |
| --- | --- |
| retention of W only | `P1 files`, `URL retention` |
| a change is served at once | `wait` |
| no block checksums | `P6 rows` |
| idempotency keys are ignored while a change is pending | `P8 once`, `P4 catalog` and four more |
| stale after 2 W | `stale header` |

## Runs

| commit | seeds, rounds | result |
| --- | --- | --- |
| 1e6bac3 | 1 to 3, 1 | finding 1 in each |
| c3704e5 | 11 to 16, 1 | `P4 numbers` in each, on the provisional number that emptied schedulers show until a worker reports. No gateway gets it, and P9 excludes three lost disks, so the rule now skips it |
| 8a3bdf2 | 21 to 24, 4; 1 on two cores, with the recorder under `-race` | no violation. One edit of the record had no effect in seed 23, and was rewritten |
| 325168b | 41 to 44, 1 | no violation. Another edit had no effect in seed 44, and was rewritten |
| c0bc03f | 100 to 107, 3; 1 on two cores | no violation in 77,000 reads, 2,150 submissions and 650 node faults |
| 1e7a2de | 200 to 207, 3 | no violation in 84,000 reads, 2,200 submissions and 616 node faults |
| 01e61a9 | 300 to 305, 2 | no violation |
| 515f3b2 | 900 to 903, 2 | no violation |

The first attempt ended when a paused scheduler shut down, at the moment at which the shell that had put the test in the background exited: probably the SIGHUP for an orphaned process group. Keep the test in the foreground.

# Second review

A second independent review read what changed from 37033e3 to f8a898e: both versions of the fast path, the response decoder, query restarts, the snapshot's blocks, reruns,
migration mode, learned addresses, handshake admission and the client's probes. The reading and the runs found no wrong, partial or mixed answer, no lost change and no early deletion.

## Promises that the audit did not check

Each seed now has a second cluster, `fleet`. The first one also gained the scenarios marked `seed`.

| promise | cluster | check |
| --- | --- | --- |
| a broken answer never looks complete, and no answer has another's bytes | seed | Two readers write to sockets in nine styles: keep-alive, after HEAD, split, with a body, pipelined, overlapped, `Connection: close`, half-closed and abandoned. `framing`, and `P6 rows` on each answer |
| a restarted query is from the snapshot in its header | seed | All replicas of a chunk are paused and its object is hidden while it is corrected, until a gateway counts a restart. `P6 rows` |
| a pinned snapshot never changes | seed | `P6 rows` on slow and overlapped reads; `TestChunkIndexMatchesSlice` covers trees of many blocks |
| a rerun undoes nothing | seed | Served changes are repeated as plain JSON without a key during the faults. All are repeated after a compaction and a restart of all schedulers, and after the restores, also with `chunk import`. `rerun`, `P4 catalog` |
| new bytes are never refused or skipped, and `force` reverts | seed | `valid change`; the model includes one revert |
| a migration downloads and deletes nothing | fleet | The directories are polled while workers, the leader and all schedulers restart. After `migration finish`, exactly the missing copies are downloaded |
| an unfinished migration is visible | fleet | `status`, `chunksched_migrating`, and the series of `ChunkschedPaused` |
| P8 with the client's own retries | fleet | The CLI submits while the followers, and then the leader, are paused. The number of changes is exact |
| `worker leave` ends, and then the worker is not needed | fleet | With a retention of 15 s it took 16.1 to 19.7 s in 13 runs |
| a worker checks roles, revocations and the header size on both HTTP servers | fleet | An administrator is refused, and so is a revoked gateway on connections that it opened before |

Not checked here: a gateway's HTTPS listener, engine queries, a scheduler at a new address (see [separate machines](separate-machines.md)) and handshakes under overload.

## Findings

| | finding | state |
| --- | --- | --- |
| 7 | No metric told a migration from a pause switch. | added `chunksched_migrating` |
| 8 | The docs said that a newer version ends the reruns of a failed change. That holds only while the range has that version: after a deletion, the rerun is accepted. | fixed: the rerun is [refused](reruns.md#a-failed-change-and-a-later-deletion) |
| 9 | `TestRevokedNodeIsCutOff` got `internal` in 3 runs under load. A follower that applies a revocation during a call resets its HTTP/2 stream, so the call fails all the same. | the test now repeats such a call once, and requires `permission_denied` |
| 10 | A deletion followed by the same import skips every chunk, with exit status 0. The output says so, and `--force` reloads them. | as designed |

## Changed tests

| change | verdict |
| --- | --- |
| dff66ed | Stricter: a `Missing` answer no longer excuses a failure, and a second run of each seed accepts no excuse. The report omits a copy only if an injected fault had destroyed it when that read's request arrived |
| 053c999 | As strict. The assertions are the same; `TestLateBytesOfACancelledRangeStayCharged` covers an unmeasured round trip. `TestRandomHistories` gained long round trips and changing limits, and lost only the withdrawal of a delete order from a disconnected worker, which the protocol forbids |
| e1e6be2 | The same deletions take effect as before. It left deletions without `force` untested under faults; the audit's reruns now send them |
| 32861db | Stricter: the same assertions hold without the three pause switches |
| 1318180 | As strict: the assertions are the same, and the fault lasts forever, so only a restart can answer |

## The new checks can fail

| defect put into the product | what failed |
| --- | --- |
| the fast path completes an aborted response | `P6 rows`, on a half-closed connection |
| a restarted query keeps the old snapshot header | `P6 rows` |
| a checkpoint loses the tombstones | `rerun`, `P4 catalog` and four more |
| a migration does not pause deletions | fleet: a deleted version |
| revocations are checked only in the handshake | fleet: 206 instead of 403 |
| the client sets no idempotency key | fleet: one change too many, in 3 of 4 seeds. A pause of the leader alone had missed it in both of 2 |

The first scenario for restarts never caused one: the repair of the old version was listed before the correction. Hiding the object fixed that.

## Runs

| commit | seeds, rounds | result |
| --- | --- | --- |
| febc1ed | 2000 to 2003, 2 | no violation in 40,000 reads, 598 submissions and 248 node faults; 3 minutes on 4 cores |
| 57e332d | 2010, 1, with the product under `-race` | no violation and no data race |

## Found by a later run on two cores

Seed 1 failed at 57e332d with 9 violations of "rerun". One initial group had survived all corrections, and the audit's import named its objects without a format. `auto` differed from the stored `jsonl`, so the import replaced each chunk by itself. An addition without a format now takes that of the current chunk with the same object. The audit is unchanged.

# Third review

It read the changes to the product's cores, data path and test harnesses from 2fb83f1 to aac0516, above all overdue workers and the gateway's connection rules.
It found no wrong, partial or mixed answer, no lost change and no early deletion, and two causes of needless query failures.

## A run

A separate program, which is not in the repository, used only the binary, HTTP and files. Its `dev` cluster had 12 workers, 3 gateways, a heartbeat of 500 ms and a `max_query_duration` of 10 s.
It ran in its own network namespace, where a routing rule drops a port's packets silently. Four publishers corrected chunks under an open-loop Zipf load of rows queries, slow scans, abandoned queries and engine queries.
No earlier review on one machine had silent drops, an open loop or engine queries. The seed orders all but the last row:

| faults | aimed at |
| --- | --- |
| 4 to 8 workers are paused repeatedly for 1 to 2.8 heartbeats: alone, with the leader paused, with the origin down, and with three drains and a killed leader | overdue workers, racing downloads, extra cycles |
| each half is isolated in turn; half lose only their query port; half are paused during a leader transfer | urgent copies |
| all workers are paused, killed, dropped, or dropped and killed; they restart while a gateway is paused; a gateway starts while four are isolated | the dial budget, reconnects, the retry period |
| all workers are dropped for 13 heartbeats; then all are killed, and one is revoked | shared dials; revocation in a backlog |

| promise | check |
| --- | --- |
| P1, P5, P7 | directory scans: retention, growth and total size |
| P2, P6, atomic changes, a broken answer is a prefix | every byte of each answer, against the versions of its snapshot; numbers for each gateway |
| P3, P4 | each version is first listed on three workers; listings never go back |
| P8, `--wait` | every change is submitted twice, has one ID and becomes visible; no later read is older |
| no avoidable failure | a failed query needs a chunk without a healthy listed replica in its last second; for a timed-out scan, at any time |
| a read of silent replicas waits 15 heartbeats | no earlier 503 unless a worker was killed |
| a revoked worker gets no read | its request counter |
| drains end, and nothing leaks | the disks end with exactly the listed copies; goroutine counts |

P9 and the other promises of the tables above were left to `e2e/audit`.
Each run edits its record in 12 ways, and the matching rule must fail. A build with four defects failed exactly their four rules: retention of W only, ignored revocations, reads that give up at a bypass, and finding 11.
Two rules were wrong at first: they did not allow for the fast path's 256 idle coroutines, or for `not_ready` from a starting gateway.

## Findings

| | finding | state |
| --- | --- | --- |
| 11 | Since 77b3a0e, a dial's timeout failed every waiting read, so reads of silent replicas ended before their attempt timeout. With all workers dropped for 13 heartbeats, 368 of 3,531 failed, and none at 2fb83f1. | fixed in fc33bac, 0 of 3,528: `TestReadsOfSilentWorkersOutlastTheDialTimeout` |
| 12 | The failure of a chunk that was opened ahead was final, even if its replicas had returned when the answer reached it. | fixed in 0ae3c0c: `TestChunkThatFailedAheadIsOpenedAgain` |
| 13 | A gateway's goodput collapses under sustained overload, because it admits more queries than it can finish in `max_query_duration`. With three gateways on one shared core and 1,800 queries/s, 6% and 22% succeeded in two consecutive windows of 10 s; at 2fb83f1, 5% and 14%. `--wait` also returned before these gateways served a change, probably because they counted as silent. | fixed: see the [fifth review](#fifth-review) |

## Changed tests

| change | verdict |
| --- | --- |
| e5cdb9b | **Less strict.** A late scan is excused by the time that it lost to an outage of every replica, and a request to a crashed worker is reset instead of lost. Both are justified, and a delay without an outage still fails. The old check and model pass seeds 1 to 800 at 43f1f3c |
| b6687e1, bf5441c | The same faults reach the same workers. The proxies cost less, which favours the newer commit in a comparison of latencies |
| ba1d810 | The same number of copies is damaged. `bench` now takes them from distinct workers, as `sim` does, so `chaos.yaml` no longer damages two on one worker |
| 9572602 | It removes only the assertions and the fault value of removed code |

## Runs

| commit | seed, queries/s | result |
| --- | --- | --- |
| 43f1f3c | 7101 and 7102, 1,000; 7103, 200, under `-race` | They ran at once, at a load average of 177 that also stalled the client. 0, 127 and 11,345 avoidable failures: finding 13. No wrong answer |
| fc33bac | 7110, 600 | no violation in 84,000 reads |
| aac0516 | 7112, 50, under `-race`; 7113, 600 | no violation and no data race in 90,000 reads |
| aac0516 | 7101 and 7102, 1,000 | 16 and 1 avoidable failures in 290,000 reads, when the last kill met the previous backlog. 15 were queries of several chunks, which fits finding 12; one was a late 503, and one a timeout |
| 0ae3c0c | the same | no violation in 275,000 reads. The machine was quieter and the outage shorter, so only the regression test shows the fix |
| aac0516, 0ae3c0c | `e2e/audit`, 7000 to 7003, 2 rounds | no violation in 43,000 and 44,000 reads, with 248 node faults each |

# Fourth review

It read the changes from 0ae3c0c to 57718f3, and ran the third review's program at 1,000 queries/s on four cores of a busy machine. It found no wrong answer, lost change or early deletion.

| commit | run | result |
| --- | --- | --- |
| 57718f3 | `e2e/audit`, 8000 and 8001, 2 rounds | no violation in 23,000 reads, with 124 faults |
| 57718f3 | 8101 and 8102 | no violation in 275,000 reads; 730 and 538 failed, which the rules excuse. Builds shared the cores |
| 0ae3c0c and 57718f3, alternately | 8103 to 8105: only the silence of 13 heartbeats, twice | Of about 19,000 reads each, 0, 11 and 0 failed at 0ae3c0c (0, 2 and 0 avoidably), and 112, 1,090 and 1 at 57718f3 (0, 134 and 1) |
| 57718f3 without the call of `PostponeBypass` | the same, afterwards | 1,897, 616 and 2,565 failed (786, 130 and 1,641 avoidably) |

| | finding | state at 57718f3 |
| --- | --- | --- |
| 14 | The pre-vote tie-break delays an election if the survivor with the lower name has been unable to dial for 10 s: each retry of an old request renews `sentAt`. At round trips of 0 and 80 ms, the slowest of 30 elections took 10.8 and 14.0 s of virtual time, against 0.7 and 1.5 s without the tie-break. With `trackRequest` outside `campaign`, both took 1.5 s. | open |
| 15 | Queries time out in the backlog of two consecutive silences, as in finding 13. 57718f3 was worse in all three pairs. But the last row should behave like 0ae3c0c and was the worst, so the machine's load may explain the difference. | open; [reduced since](#fifth-review) |
| 16 | By reading: a refusal that is reused within `ObserveSnapshot` stays unhandled until the read's next event, for an engine query up to 3 heartbeats. | open |

`router/backlog_test.go` now fails without `tryReuseRefusal` or without the call of `PostponeBypass`.

Findings 14 and 16 are fixed in 8c85fcb; only 14 has a regression test. The runs of finding 15 were repeated on a quiet machine, with both builds side by side on four cores each:

| commit | failed reads in the two silences, seeds 8103 to 8105 | runs that break a rule |
| --- | --- | --- |
| 0ae3c0c | 57, 6, 0 | 8103: avoidable 429 and 504 answers |
| 8c85fcb | 0, 0, 0 | 8104: one engine query, which that count omits, had its connection closed without a response after 15 s, although `max_query_duration` is 10 s. Not diagnosed |

So no regression is shown, but findings 13 and 15 stayed open. The sequence on separate machines and the 20 chaos seeds last ran at 57718f3, where both passed.

# Fifth review

It read the product's changes from bce6cc7 to 0c5a0d8 as they landed, above all [admission](admission.md), and rebuilt the third review's lost program as [part of the audit](../docs/testing.md).
It found no wrong, partial or mixed answer, no lost change and no early deletion. Finding 13 is fixed. Finding 15 is smaller, and what remains is mainly a lack of CPU time.

The load is 80% rows queries of 18 kB, 10% scans of 2.2 MB, 5% engine queries and 5% abandoned queries. Its figures are not comparable with those of earlier reviews. A core's speed varied by a factor of two.

## Promises

The first review's rules for reads, changes and disks apply to each run. These are new:

| promise | rule | a build that fails it |
| --- | --- | --- |
| P6 for engine queries | `P6 engine`: range, version and body of each part | one that ignores `from` |
| 429 and 503 carry `Retry-After` | `Retry-After` | one without it |
| an error before the first byte is a document | `response`, also for a request that net/http repeats | bce6cc7 |
| a query ends within `max_query_duration` and a second | `deadline` | bce6cc7 |
| a query fails only without a healthy replica, or is refused in an overload; a flood fails no other client | `avoidable failure`: either cause must have held in its last second; for a timeout of several chunks, at any time | bce6cc7 |
| overload does not reduce goodput | `goodput`: each 5 s has half of the best one's answers and bytes | bce6cc7 |
| a failed change cannot refill a deleted range, also after a compaction and restores | `rerun` | bce6cc7 |

Each passing run under load also edits its record in six ways, and the matching rule must fail. Not checked: HTTPS and HTTP/2 under load, overload by large engine answers, and schedulers of mixed releases.

## Runs

Seeds 9101 to 9103 were fixed beforehand. The first two builds alternated, and the others ran later. An outage run has 24,000 to 28,000 queries at 1,000/s, not counting abandoned ones.
An empty cell was not run, and a bold figure of a newer build broke a rule.

| scenario | figure | bce6cc7 | 7e20444 | 818f874 | 0c5a0d8 |
| --- | --- | --- | --- | --- | --- |
| `overload`: 5,000/s, all gateways on one core | complete answers a second | 299, 140, 134 | 1,040, 1,037, 1,007 | 1,033, **977**, 963 | |
| | 504 answers | 14,611, 21,055, 24,190 | 0, 0, 0 | 0, 0, 0 | |
| `silences`, everything on four cores | failed | 5,513, 4,606, 6,721 | 2,827, 1,883, 2,993 | 1,939, 2,331, 2,980 | |
| | avoidably | 1,420, 1,232, 2,655 | **22, 100, 109** | **98, 29, 2** | |
| | past the deadline | 6,160, 5,691, 7,575 | **18, 1**, 0 | 0, 0, 0 | |
| | without a response | 12, 2, 11 | 0, 0, 0 | 0, 0, 0 | |
| | aborted after the first byte | 34, 51, 63 | 511, 332, 375 | 320, 307, 233 | |
| `silences`, gateways on two more cores | failed | 3,183, 3,529, 657 | 668, 206, 294 | 137, 150, 51 | 0, 133, 504 |
| | avoidably | 999, 896, 50 | **21**, 0, **56** | **1**, 0, 0 | 0, 0, 0 |
| `pauses`, four cores | failed | | 156, 2,196, 3,040 | 593, 365, 1,084 | |
| | avoidably | | 0, **31, 39** | 0, 0, 0 | |
| | past the deadline | | 0, **20, 169** | 0, 0, **416** | |
| `pauses`, two more cores | failed, none avoidably | | 0, 120, 0 | 0, 0, 2 | 36, 0, 1 |
| | without a response | | 0, 0, 0 | 0, 0, **1** | 0, **1**, 0 |

| other runs | result |
| --- | --- |
| 7e20444, 818f874 and 0c5a0d8, `-seed 9100 -seeds 4 -rounds 2` | no violation in 53,000, 51,000 and 55,000 reads; 248 node faults each in the random clusters |
| 7e20444 and 818f874, 9101: `surge` at 500/s, `downloads` at 700/s; `restarts`, `partitions` and `stalls` at 1,000/s | no violation in 177,000 and 176,000 reads |
| 9101: `flood` at 250/s | finding 21 at 7e20444; no violation at 0c5a0d8, with about 1,130 answers/s |
| cb4a27d under `-race`, 9041, 150/s: `silences`, `restarts`, `partitions` | no data race. `silences` had 1 avoidable failure and 22 queries past the deadline |

The recorder had two defects; no rule changed for either. Three `overload` runs, one of them at 7e20444, ended at 20,000 open files, and were repeated with at most 6,000 connections for each gateway.
In `flood` at 818f874 and at 0c5a0d8 it stalled, sent under a tenth to a seventh of its rate at times, and broke four rules. The run at 0c5a0d8 was repeated without the port search of `bind`, and kept its rate.

## Findings

Findings 17 to 19 come from a script that is not in the repository, with one gateway on one core. Each figure is one run.

| | finding | state at 0c5a0d8 |
| --- | --- | --- |
| 13 | Goodput collapses under overload. | fixed |
| 15 | The connection without a response: an answer that became ready at the deadline met an expired write deadline. Rows queries had it too, but net/http repeats a GET on a reused connection. | fixed in 0127d15 |
| 15 | Timeouts in the backlog. At 818f874 the avoidable ones ended within 2.5 s of the outage. From 0.5 s after it until then, the gateways' cores were at most 5% idle. The order of service is imperfect too: about 50 queries that were at least 2 s younger finished before each of them. | reduced; open on four cores |
| 17 | With the first gate, 32 downloads starved new queries: 39% of 500/s succeeded, against 91% at bce6cc7. | fixed in a433e96: all succeed, p99 27 ms at 818f874 |
| 18 | Under overload, clients with a timeout of 1 s got 215 to 590 answers/s, because each query started as its client left. | fixed in a433e96: 665 to 770 at 818f874 |
| 19 | At a433e96, 30 downloads of 50 MB a second completed under one a second: 78 of 810, against 581 at bce6cc7. | no collapse since e93e6ba: 322 to 413 complete in three runs, and the others are refused at once. That is still below bce6cc7, which ran at another time |
| 20 | The switch to the short wait limit refused about 8,000 queries at once, and `overload` 9000 failed `goodput` at a433e96. | open. dda2a98 spreads the refusals, but goodput still falls then: to 49% of its peak in 9102 at 818f874 |
| 21 | After 30 s of another client's flood, the wait limit of 250 ms applies to a client below its share too: 12 of its 10,172 queries were refused, within 0.2 s on one gateway. | fixed in 0c5a0d8 |
| 22 | By reading: at e820db5, a deletion under the first upgraded scheduler stopped both others. The docs also overstated which jobs can be retried, and which deletions count. | fixed in edf25a0 |
| 23 | In two runs of `pauses`, net/http had to repeat one read after a change, which then succeeded within a second. Probably the limit of 10 s for a header closed a connection that the client had not yet used. | not diagnosed |

## Changed tests

| change | verdict |
| --- | --- |
| 126b74f, d9d1b6e | They remove only the tests of removed code: reused refusals, prefetching, the cached map and the lookup directory |
| a433e96 | The test of deferred read-ahead follows the new rule, which defers only until the first chunk is open |
| the others that were read | As strict: they adapt to new signatures, or add cases |

The gateway's author checked the two fixes of the recorder, d020bd0 and 18ec805. Neither weakens a rule: the cap on connections is above the gateway's limit of queries, and the wait for one counts toward a query's duration.

The remaining scenarios then ran on 0c5a0d8, five at a time on separate cores. `restarts`, `partitions`, `stalls`, `surge` and `downloads` passed.
On four cores, `silences` had 622, 430 and 40 avoidable failures and `pauses` 0, 0 and 1; four of those runs also had 2 to 23 late answers.
`overload` 9103 failed `goodput` at 20 to 25 s, before the wait limit shortens, so finding 20 is not its only cause.
