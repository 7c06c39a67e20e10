# Independent check of preconditions, the archive and the lease

The authors of a mechanism test what they thought of. So a model that wrote none of the product's code built `e2e/history`,
tried the new commands, and reviewed the changed tests. Every check and judgement below is that model's; no person made them.
All runs shared 32 cores with other work, at load averages of 30 to 220, so their times are upper estimates.

## Promises

| promise | checked here by |
| --- | --- |
| P1, a recent snapshot finds its chunks | No query fails, except by its gateway's own fault or an expired lease. Listed URLs are read up to `max_query_duration` later. |
| P2, P6: one version, no step backward, complete answers | Each answer equals the content that the jobs' inputs give for its snapshot number. |
| P4, no stale publication; no number or ID repeats | The same comparison, and one author for each change ID and one hash for each version ID. |
| P8, nothing acknowledged is lost | Changes, cancellations, settings and revocations are read back after all scheduler disks are emptied. |
| P9, wrong clocks and old disks | Every rule, with each process up to 11 hours off. No clock steps while its process runs. |
| P11, progress without an operator | A correction is served after each fault, and no change stays pending. The timeout is 90 s. |
| P12, no lost update; no refusal without a conflict | Each write's base against the previous write, cancellation or unchanged request; each refusal against the record. |
| P13, the lease | No answer without `allow_stale` starts `grace_window` after any client knew a higher number. |
| no worker downloads a copy that it has | One file on every worker keeps its inode and time. In an idle recovery, downloaded bytes equal new files. |
| queries, repairs and drains continue without the archive | Queries by the test; repairs and drains by commands. |
| a damaged or foreign archive is refused; rolling upgrade; schemas, units, `chunk manifest`, files by content | Commands, below. |

Not checked here: P3, P5, P7 and P10, which `e2e/audit`, `bench` and `sim` check; false roots; a recovery within 30 s at Fathom's size;
the count of archive writes; a crash at *each* step, since these crashes have random times; directories of b376605 and 673dc45.

## Design of the test

Each job has its own publisher name and its own bytes, so `change list` attributes every change, also one whose command was killed.
Three publishers run puts, imports, deletions, reverts, cancellations and supersessions. A job without `--force` usually runs twice, from fresh directories.
A proxy before each node holds bytes back, as TCP does in a partition, and delays some requests past their retries.
Workers and one of two gateways fail throughout. Each seed spreads 19 faults of the schedulers over six clusters, two of them on SeaweedFS.

| need | chosen | rejected |
| --- | --- | --- |
| partitions | one proxy for each node, which finds the dialling process with `sock_diag` | A proxy for each link is bypassed by advertised addresses. Namespaces need privileges. |
| wrong clocks | `go build -overlay` adds an offset to `time.Now`. It recompiles everything, 50 s under load, so it is the flag `-wrong-clocks` | Go reads the clock without libc, so libfaketime has no effect. |

A recovery reports its first number for a change whose visibility was not archived. Only then does the model take the change's first snapshot from the answers.

## Can the checks fail?

On 43b8777 the test found lost updates, cancelled changes that a rerun published, and stale answers in every cluster that was inspected.
That release timed out on four kinds of disk loss. With its manual restore, one run showed 180 violations for lost changes, 10 for cancellations and 2 for settings.

`TestEachCheckCanFail` plants 32 faults in a record, at least one for each of the 16 rules. Six more were planted in the product, with one run of one fault each:

| planted fault | first workload | final workload |
| --- | --- | --- |
| stamps tolerate three snapshots | missed | P12 |
| deleted keys get no stamp | missed | P12 |
| the base is lowered by four | refusal | refusal |
| answers do not wait for the archive | P8 | P8 |
| publication does not wait for the archive | missed | P6, P8 |
| the lease is 2 s too long | P13 | not repeated |

Random contention was a wrong guess: it rarely hits a stamp's exact boundary, and during an outage every publisher hangs in an upload.
The workload now follows a change with a base at or just below its snapshot, and deletes a chunk during an outage.

The checker itself had three faults. It reported a forced import that would split a chunk, and a URL that was read from a gateway behind the listing one.
And it excused any refusal while a conflict was possible, which hid find 1 until the error texts were counted.

## Runs and finds

| commit | clusters | clocks | scheduler faults | commands | queries | result |
| --- | --- | --- | --- | --- | --- | --- |
| e802a10, before recoveries | 4 | right | 21 | 694 | 12,514 | no violation |
| 3c828ef | 8 | right | 42 | 1,538 | 53,752 | no violation |
| c8cdf87 | 25 | wrong | 120 | 3,743 | 123,825 | find 1, three times |
| cd4464e, in CI | 6 | right | | | | find 2, once |
| 1990fa1 | 42 | wrong | 174 | 5,300 | 190,195 | 41 without a violation; one unfinished |
| 53ed496 | 48 | wrong | 200 | 6,902 | 214,732 | no violation |

In the unfinished run a paused worker exited with status 0. By its code only SIGINT, SIGTERM or SIGHUP causes that, and the test sends none; the sender is unknown.
Eighteen further clusters showed only the checker's faults and find 1, and one batch was discarded because the disk filled.
In the last batch, 64 losses of two or three disks took 5 s in the median and at most 6.7 s, until gateways and all three schedulers worked again.
With the test's lease of 4 s, that fails queries without `allow_stale`, by design. The default run took 73 s.

| find | outcome |
| --- | --- |
| 1. A put that spanned a recovery was refused as "an upload of another cluster", with the advice to force it. | `CreateUpload` waits for the archive. Not seen again in 90 clusters. |
| 2. A recovery forgot holders that reached only gateways, so reads failed with "no listed replica". | Running gateways keep them: `TestRecoveryKeepsHoldersThatReachOnlyGateways`. **Open** for a gateway that starts later. |
| 3. Empty schedulers recovered from an old copy of the archive, and gateways served a replaced version without a warning. | Nodes report the archive's length, and the recovery waits. Repeated, with the remedy that `status` gives. |
| 4. For a damaged archive, `status` advised checking the network. Restarts in a recovery took 3 of its 5 s. | Changed by their author; not repeated. |
| 5. `chunk manifest` gave no remedy for a file origin's certificate, or for a torn last line with `--resume`. | Reported; not repeated. |

Tried by commands, once each, without a find:

- Eight kinds of damage to the archive, and another cluster's archive, stopped the recovery. The damaged ones stayed unchanged.
- Repairs, a drain, a leader's restart and a gateway's start worked without the archive.
- 600 appends survived the loss of all disks just after an archive checkpoint was written, and again after a collection.
- `restore` on a running cluster, and into an empty one. The lease on five routes. Seven kinds of rate.
- Changed Parquet types, names and columns were refused in puts and in imports, also among a dataset's first chunks. Reordered columns are accepted.
- Three datasets shared one file through a deletion and the corruption of two copies.
- Beside a flood of workers limited to 30 reads a second, another gateway got 88 of 88 answers within 81 ms, and no worker was quarantined.
- Twelve rolling upgrades from 43b8777 under this checker: four on SeaweedFS, six with crashes, and six with the loss of all disks under the old workers and gateways.
  Its only reports were the old gateways' marked stale answers, and the old client's exit status 1 for conflicts. That driver is not kept.

## Review of the changed tests

Since 600f8eb, 534 test names are gone and 221 are new. The review read the diffs of the checkers, the names of the deleted tests, the bodies of 13 doubtful ones,
the changed limits, and the statement coverage of `catalog` and `placement`. It did not map the deleted tests one by one. No scenario file changed, and no seed was removed.

| group | verdict |
| --- | --- |
| `e2e/audit` | Stricter: P12 and P13 are new, and lost and dependent changes lost their excuses. An excuse for every refused supersession was removed after the review. |
| simulator and `lab/checker` | Stricter in P8, P13 and the causes of a failure. Three time bounds rose by the archive's write. A forged answer in flight gets the time of a hung one. Convergence may run `recover`. |
| bench P5 and P7 | Narrower, to end false reports: a shared file counts once, and a first write that fails not at all. Each has a test. |
| order, reruns, markers and chains | Covered by class of trigger: the catalog's scripts and model, `e2e/rerun_test.go` and this test. |
| restores, lost commits, witnesses, links, votes and old releases | Gone with their mechanisms. The recovery, lease, content and upgrade tests have their triggers, except the last two items below. |
| starvation and unanswered reads | About 30 cases became a dozen on shares and test reads. |
| tests whose mechanism remains | Seven had been deleted, and ten branches of the catalog had no unit test. Six came back, with nine new ones for those branches. `TestOnlyABarrierThatLosesAGatewayTakesANumber` did not. |

These are **weaker**, because the product now does less:

- An engine query without agreement no longer survives a broken or trickling worker in mid-answer. Its tests expect an explicit error.
- A worker that refuses or ignores audits is no longer quarantined for that, but only after test reads fail for `repair_delay`.
- After a backup fills a cluster, reads of a chunk without a copy fail until its download. The test now waits for it.
- Nine expected failures (rows 18, 19, 27, 28, 30, 31, 36, 42 and 43 of the known issues of 43b8777) now assert the unchanged behaviour, or need a flag. They are reclassified, not fixed.
- No test steps a scheduler's clock during an election, and none restores a backup onto full disks.

## Parts, stored snapshots and frames

A second workload rewrites a JSON Lines chunk and an opaque one on 12 workers, and cancels, corrects and reverts them before their join. Each worker fault hits the newest holder.

| promise | checked by |
| --- | --- |
| P1 and P6 for parts | Random byte ranges of current and replaced versions, and key ranges, equal the submitted bytes. |
| P3 | After a version's first listing, each of its bytes is on three workers' disks. |
| P5 | The proxies count each worker's bytes in any 2 s. The limit has 21% of slack, so a single cycle is not checked. |
| P7; no part outlives its retention | File sizes, with two workers of 1 and 2 MB; no part's file remains after two retentions. |
| P10 | A proxy with a worker's certificate alters its answers, in any protocol. |
| P11; the change feed | No change stays pending for 20 s without a download; the feed lists exactly the written keys. |

`TestEachCheckCanFail` plants 12 further faults in a record. None was planted in the product.

| find | outcome |
| --- | --- |
| A change that was split before a recovery stayed queued for one retention. | Fixed by its author; not repeated by hand. |
| `status --json` replaced `used_bytes` by the bytes of parts. | The same. |
| A dataset's first opaque chunk got no parts. A join at 20 kB a cycle moved 1.33 times its size. | The same. |
| A test of reverted machines passed an unknown flag, so one check could not fail. | Corrected. |
| A publisher who recomputes `parts_digest` over another file's parts gets those served under the wrong SHA-256. | Publishers are trusted; `status` warns. |
| A rolled-back archive is accepted if only a third of the returned workers know a longer one. | Outside the fault model. |

Tried by commands, once each: 11 shapes of file in parts and whole; 14 faults of a split chunk; wrong objects in rewrites and edits; ten states of a gateway's stored snapshot;
eight damaged checkpoints; read-ahead under failing workers; a flood; and two rolling upgrades from 43b8777. An interrupted full transfer gave no result.

The last run of that stage was incomplete: two of ten clusters found no free port, and in two a scheduler exited with status 0.
By its code, only SIGINT, SIGTERM or SIGHUP causes that. No node ended by itself in the runs below, so the sender remains unknown.

## Relays, tables, filters and exact snapshots

Another model, which also wrote no product code, extended the history and tried each new mechanism as it was merged. Load averages were 30 to 320.

| promise | checked by |
| --- | --- |
| Parquet readers see no difference between parts and whole copies | parquet-go decodes a listed URL through range requests, while the chunk is corrected, reverted and joined. |
| P1 and P10 need one replica | `-holders 2` gives each fault, forgery included, to two holders of the newest file. Forgeries are counted by protocol. |
| an edit has the submitted bytes | A third publisher changes a quarter of a chunk, with parts off. Only 3 to 14 copies of a cluster came from patches, counted since each worker's last restart. |
| `snapshot=N` | Any gateway must answer with the model's content for N, unless a recovery intervened or it lacks the schedulers. |
| the tables of a chunk have one revision; filters are exact | Three tables are read or filtered at one listing's snapshot, on random gateways, and compared with the generator's rows. |
| long polls | A follower changes gateways with its cursor. Each answer lists exactly the written keys. Its delay is not checked. |
| relays cost no promise | In every other cluster, half of the workers advertise a closed port. One of the two relays fails throughout. |
| the rolling upgrade from 43b8777 | `-upgrade` replaces the origin and the schedulers under queries. Each other node keeps the release until its first restart, and can return to a disk of the release. |

At this stage the history had no engine query or invitation, and its proxies could not see inside a tunnel. [The next stage](#engines-tunnels-and-the-check-of-v040) adds those.

Each batch ran in its own network namespace, which ended the shortage of ports. Queries exclude the reads of byte ranges.

| commit | options | clusters | scheduler faults | other faults | queries | result |
| --- | --- | --- | --- | --- | --- | --- |
| 2745286 | two rounds; Parquet; `-upgrade`; `-holders 2` | 64 | 482 | 1,104 | 752,924 | no violation |
| five commits from tables to patches and relays | `-upgrade`; `-holders 2`; no relayed worker | 46 | 236 | 513 | 405,460 | no violation |
| 0fd80df | relayed workers in each | 10 | 48 | 118 | 75,982 | no violation; one cluster ended before its first Parquet chunk, which the workload now awaits |
| with filters and long polls | default | 10 | 48 | 100 | 91,865 | no violation |
| 52d89cf | `-upgrade -holders 2 -wrong-clocks` | 28 | 142 | 364 | 231,996 | seven false reports in one cluster: workers of 43b8777 refused replaced versions to a stale gateway of that release, by its design. The checker now allows that. |
| 8bfb26c, the last | `-upgrade -holders 2` | 28 | 142 | 328 | 246,177 | no loss or wrong answer; one failed read, below |

**Open, during an upgrade:** a gateway of 43b8777 failed one read of a replaced version, with "no listed replica". Two of its holders were cut off from the schedulers during a recovery, and the third had been emptied.
That is find 2 above: only this release's gateways keep the holders that a recovery has not listed. The checker does not excuse it, so `-upgrade` reported it in one of 28 such clusters.

```sh
go test ./e2e/history -v -timeout 1h -run TestHistory -seed 9000 -seeds 2 -upgrade -holders 2 -parallel 9   # the last batch; about 4 minutes
```

Tried by commands:

| mechanism | trial | result |
| --- | --- | --- |
| filters | 2,200 random filters on 28 columns of extreme values, nulls and nested types. Eight layouts of pyarrow, DuckDB and polars had Bloom filters, page indexes, delta encodings and unsorted keys. | Rows and values equal those that Python selects from the decoded files. |
| | 320 files with random damage; a string of 400 MB; a list of 60 million elements; false `sorting_columns` | No panic and no status 500. Seven answers lacked the row whose key had left the chunk's range; c52de96 makes that an error. |
| tables | 18 unusual directories | **Find:** a correction could empty one table without `--allow-shrink`. Fixed, and repeated. |
| long polls; compression | 10,000 followers; aborted gzip and zstd answers | All were told within 0.67 s (one run). No aborted answer decodes as complete. |
| relays | Only relayed workers: a relay paused in mid-read or revoked; all scheduler disks lost while both relays restart | No wrong or failed read. That recovery took 5 s. |
| invitations | 16 concurrent joins for five uses, while the leader is killed; two losses of all scheduler disks | Five joined. Uses and revocations survived. |
| usage | Known reads across a paused leader and a restart of all schedulers | Exact to the byte. |
| disks | Four workers on one tmpfs of 100 MB, which another program fills; restarts while it is full | No copy was lost. Corrections resumed 1.4 s after the space returned. |

DuckDB 1.5 was a wrong guess as the only oracle. It disagreed in 8 of 542 comparisons, mostly on binary values and floats, and each time the gateway had the rows that pyarrow reads.

Smaller finds were changed by their authors, and not repeated: `snapshot=N` of a deleted dataset; a `--data-dir` that links into an unmounted disk;
followers that kept waiting on a stale gateway; and the relay ports of `dev`, which changed at each restart.
A client with 60 unread scans waited over 20 s for its next one, without `too_many_queries`. Other clients were served within 60 ms.

### Changed tests

| test | verdict |
| --- | --- |
| `TestEachChunkAppearsOnceUnderFaults` | As strict. The former workload now uses frames, and a second one streams. That one fails if a resumed read starts at offset 0. |
| `TestStalledCorrectionKeepsTheOldVersionVisible` | As strict. It fails if both the planner and the state accept one replica less. It passes if only the state's check is weakened. |
| `FuzzParallelValidationEqualsSequential` | Gone with its mechanism. `TestLargeWritesGiveResultOfSmallOnes` fails if the parallel parser skips an invalid row, but draws only seven kinds of line. |
| the simulator's lease, retired parts, F2 and joins | At least as strict, by reading the diffs. The lease's bound rises only after `heartbeat_interval` is lowered. |
| extra replicas for failed links; gateways' verdicts | Gone with their mechanisms. `e2e/nat` requires more of seven topologies: no failed query. **Narrower:** the simulator's schedulers now see a worker's partition from gateways at once. The drain during a failed link had lost its test: it passed once in all seven topologies, and is now `TestDrainBehindAFailedLinkFailsNoQuery`. |
| `TestForgersAndDeniedWorkersCauseNoWrongOrFailedAnswer` | Stricter, by reading the diff: each kind of forgery must now occur both in frames and over HTTP. Slowing the honest workers sends more reads to the forgers. |

## Engines, tunnels and the check of v0.4.0

A third model, which wrote no product code either, listed the promises of the brief, the README and `docs/`, and then compared them with the test. Load averages were 15 to 120.
These promises had no check. The history had also never let a worker die, drain or rot, although that is the brief's daily business.

| promise | now checked by | fault planted in the product | result |
| --- | --- | --- | --- |
| An engine answer is complete and from one snapshot; no single worker can falsify it | Each worker has an engine, which prefixes each row with the query's body. A broken one truncates, alters, extends, hangs or crashes. | the agreement does not hash the blocks | 7 wrong answers |
| It needs only two working holders, or one without agreement | Each failure against the recorded faults | no third operator is asked | 5 failed queries |
| It waits for the whole copies of a chunk in parts | The same, in the workload of rewrites | it does not wait | 534 failed queries |
| Parts, engines and P10 work through relays | In a quarter of the clusters every worker is relayed. The proxy terminates a forger's tunnel, and the TLS of each stream in it. | proofs are not verified | missed at first; then 5 forged answers in each of two clusters |
| P5 covers relayed peers | The proxy reads the frames of each worker's sessions with relays. | uploads to peers are not charged | 5 windows above the limit |
| A gateway in contact reads every alive worker | A gateway is cut off from all workers until it has read by a detour. That excuses no failure, unless a scheduler fails too. | no detours | missed at first; then a timeout |
| P8 for invitations | A third of the workers join, and return with empty disks, by an invitation with one use. | uses are not recorded | 2 violations |
| P1 and P6 while workers die, drain or have bad disks | A death beyond `repair_delay`; a drain, which excuses nothing; flipped bits and truncations in a running worker's copies | the worker does not verify an engine's file | **missed**, in one run with four corruptions |
| An aborted answer is a correct prefix | The received bytes of key ranges and engine answers | in a record only | reported |
| The conversion survives crashes | Up to three crashes of one to three schedulers, just after the last one's upgrade | none | |

`TestEachCheckCanFail` has ten further cases. The remaining miss was not investigated; other reads or the scrub may find a damaged copy before an engine reads it.
The two earlier misses were faults of the workload.
A forger that altered one byte of each read for 4 s forged five answers, of which no client got one; it now alters every row from a random offset, for 8 s.
And a partition of 8 s only delayed the queries, so it now lasts until one succeeds.

Relayed replicas have 1% of a direct one's weight, so half of the workers behind relays had shown little. A bridge that ends the multiplexer in every tunnel was rejected:
it would answer pings for a paused relay. Only a forger's tunnel gets one.

### Finds

| find | outcome |
| --- | --- |
| A gateway **crashed** (index out of range) when a read after a recovery had no listed holder, and waited for inventories. It happened in the first run with engines. | Fixed by the read path's author: `TestVersionWithoutListedReplicasIsReadFromAbsentWorkers`. |
| An engine query of several chunks was aborted, without any fault, when a later chunk was in parts and was corrected before its join. | Fixed: `TestEngineQueryRestartsIfALaterChunkIsReplacedBeforeItsJoin`. |
| After a recovery, an agreement ignored the copies of absent workers. | Fixed with the previous one. |
| A scheduler again exited with status 0, once. | Its code allows that only after a signal. 1,600 sequences of SIGSTOP, SIGCONT and SIGKILL never gave that status. Nodes now [log the signal](bugs/silent-stop.md); the sender is unknown. |

None lost data or gave a wrong answer. The checker made five kinds of false report, and now allows for each:

- An agreement fails while a recovery lacks two of its holders.
- If a recovery renumbers a change, answers bound its first snapshot only from both sides. The feed's check had taken the upper bound as exact.
- Leases end during an outage of the archive while most workers run v0.3.0, as the changelog says.
- A stale gateway knows no repair, so three successive losses can fail its read.
- The scan of floors had taken one corrupted file for all files of that name.

A second review, by reading, found that none of these can hide wrong bytes or a lost change, but that four are looser than their promises:

- The exemption for agreements would have hidden the third find, which was fixed after it. It is deleted. Eighteen clusters with `-faults isolated-leader-returns` pass without it.
- Each answer of the feed is judged alone, so two consecutive polls could both omit a renumbered change. Not changed.
- The exemption for leases assumes that one upgraded worker has a fault, even if none has. Not changed.
- The exemption for stale gateways counts any three faulty workers, not the chunk's holders, and also applies to reads of a version. Not changed.

The guard whose planted fault the history missed has other tests, among them `TestEngineAnswerFromARottenCopyNeverReachesTheClient`.

### Runs

Reads exclude engine queries. The first five rows include the finds and false reports above.

| options | clusters | scheduler faults | other faults | reads | engine queries | clusters with a report |
| --- | --- | --- | --- | --- | --- | --- |
| default; `-upgrade`; before the fixes | 30 | 173 | 276 | 252,944 | 48,077 | 2 with finds, 2 false |
| parts; parts with `-holders 2` | 20 | 115 | 265 | 383,754 | 46,672 | 1, the exit with status 0 |
| `-upgrade`, with crashes in the conversion | 20 | 190 | 229 | 184,986 | 36,559 | 1 false |
| `-rounds 2`, without parts | 18 | 132 | 255 | 185,171 | 38,960 | none |
| mostly corruption, `-holders 2` | 10 | 48 | 112 | 114,393 | 17,488 | 2 false |
| 64d1439: `-upgrade -holders 2 -rounds 2` | 14 | 143 | 289 | 222,464 | 36,427 | none |
| **5d6790e, the final code:** `-upgrade -holders 2` | 42 | 258 | 450 | 404,403 | 67,375 | **none** |

```sh
go test ./e2e/history -v -timeout 1h -run TestHistory -seed 31000 -seeds 3 -upgrade -holders 2 -parallel 14   # the last row; 5 minutes on 32 cores
```

That run had 4,829 publishers' commands and 267 forged responses, 80 of them in tunnels. No run of this stage used `-wrong-clocks`.

No worker exceeded 84% of the budget's limit, which has 21% of slack.

Tried by commands, once each, without a find:

| mechanism | trial |
| --- | --- |
| parts | Files whose parts have identical bytes; the same file in two datasets, of which one is deleted; a floor raised and lowered before the join; a join paused beyond the retention; a backup of a split chunk, restored into a running and an empty cluster |
| archive | Recoveries with the former `--archive`, and with a different one on each scheduler; a revert and a deleted dataset's base across a recovery; the loss of every scheduler's and worker's disk |
| `origin gc` | `--older-than 0s` deleted 355 objects beside 342 puts of recurring files and 172 reverts, under failovers and recoveries. No visible chunk lacked its object; 68 reverts were refused for a deleted one. |
| relays | Both relays lost beyond `repair_delay`, moved to new ports, emptied together with the schedulers, or revoked; the whole cluster paused for 30 s |
| invitations | Another operator's name; a revoked name; expiry; one name on two machines; a truncated token; a restore |
| filters | About 65 filters on JSON Lines with 256-bit numbers, exponents, escapes, repeated fields, mixed types and CRLF. A lone surrogate equals U+FFFD. |
| leases | `grace_window` raised, lowered, and lowered while a gateway is paused; seven routes of a stale gateway; an old stored snapshot |
| upgrade from v0.3.0 | Pending chains, a cancellation, a drain, a revocation and pauses, through a recovery; reruns by both clients; an old backup; an old gateway that is paused until parts are on; workers upgraded while they hold parts |

### Not covered

- A kill keeps the page cache, so no unsynced write is lost here. All nodes share one machine, without delay or packet loss.
- A partition holds bytes in a proxy, which still accepts connections. `e2e/nat` has real NAT and dropped links.
- A cluster has at most 12 workers, chunks of 500 kB and two gateways, of which one never fails. No worker leaves for good, and no floor changes.
- Histories of an upgrade have neither parts nor relays. Invitations are not created or revoked under faults. Usage, `restore` and `origin gc` are not in the history.
- P5 is checked over 2 s, not in each cycle. Forgers never collude, and an answer without agreement may be false while any engine lies.

### Changed tests

The review compared the names of all tests since 4ff2418, and read the diffs of the fault tests in `e2e`, of `bench` and of the planner.
It did not compare the bodies of the tests that the scheduler's split moved or renamed, nor the dashboard's.

| change | verdict |
| --- | --- |
| twelve names are gone | Each has a renamed successor. No scenario's YAML file and nothing in `lab/checker` was altered. |
| the tests of rewound machines, of an absent holder and of an upload across a recovery | As strict: only names and helpers changed. |
| `TestReleasedGatewayReadsFromAHolderThatMissedARecovery` | A new expected failure, for the open find of the upgrade. The history still does not excuse that read. |
| `TestExtraReplicasGoToTheSiteOfTheReads` | Expects six replicas instead of seven, after the deletion of planner heuristics. Still an exact comparison, and no fault test. |
