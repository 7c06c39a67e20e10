# A manual of rules instead of branches

## The problem

At 4ff24188, `docs/` had 26,561 words. Each fix of a bug had added a clause, so the pages listed the code's cases, and a review found that nobody could predict an outcome from "Retries and reruns", "Quarantine" or "Overload". The limit was 18,000 words, with no loss of a fact that still holds.

## Options

| option | result |
| --- | --- |
| shorter sentences | Not tried again. The pages were already so compressed that a newcomer could not read them ("A passing excess starts like a lasting one"). |
| fewer pages | Rejected. The pages shared little besides their first lines, and about 30 comments and all 20 alerts link to them. |
| one rule for each topic, and each detail in the one place where it is looked up | Chosen. The 21 pages other than `performance*.md` went from 23,252 to 14,250 words, and to about 14,800 after the second pass. |

The test for a sentence was whether a user would act differently for knowing it. "A client whose queue keeps growing is refused sooner" passes. The 40% excess, 3/8 of a timeout and 50 ms that implement it do not.

The wrong guess was that most of the cut text would have to move. About two thirds of it repeated a `--help` text, a schema, a metric's description or the comment of a constant, and was only deleted. That share is an estimate from reading, not a count.

## Where the material went

| material | home |
| --- | --- |
| Parquet limits, the size check of a split, `$TMPDIR` | `chunk put --help` |
| a manifest's syntax and optional fields, the grouping into changes | `chunk import --help` |
| what `origin gc` keeps; `restore --force`; the exactness of `usage`; `cluster.json`; proxies and shutdown; the faults file | the `--help` of `origin gc`, `restore`, `usage`, `dev`, `gateway` and `bench` |
| parameters, headers, compression and caching | `docs/openapi.yaml` |
| uploads, calls without an ID, the accounting of memory, ignored part descriptions | `api.proto` and `types.proto` |
| the steps of the recovery rule | the comment of package `consensus` |
| the archive's objects and rules; the committee | already in `archive` and `schedulercore/committee.go` |
| the planner's thresholds; admission; retries of engines; a worker's shares and stalled sources; the checker's bounds | already at their constants |
| the method of each injected fault; the report's fields; the open-loop scenarios; the lower bound of a change | the comments of `bench/faults`, `report.Report`, `e2e/audit` and `randomfleets` |
| the tables of metrics | already the descriptions in `/metrics` |
| the effects of the conversion, and the steps from v0.1.0 and v0.2.0 | already in `CHANGELOG.md` |
| figures that guide a choice | `docs/performance-features.md` |
| other figures | below |

## The second pass

1. Each old page was read against the new pages, sentence by sentence. That restored about 45 facts, such as the remedy for an archive without a pointer, the restart of a query, and the 2 minutes that a started answer waits.
2. A script listed every code span, and every number with a unit, of the old pages: 1,164. It found 131 in no page, schema, help text or changelog. Those were metric names, report fields, figures, internal thresholds and other spellings.
3. The examples of the README and of the pages on publishing, queries, filters, the scheduler API and operations ran against `dev`. Those of the deployment were not run again.

Shortening had made three statements false, which only the first step could find:

- "A base from before the dataset's creation is a conflict" included the base 0 of every append.
- "No change except a revert" under paused downloads excluded deletions, which work.
- A change does not wait for the whole committee, but for a majority that cannot vote for a leader without it.

Three comments of the schemas were outdated: that a reboot needs an administrator, that workers compute a missing root, and that `CreateInvitation` needs no call ID.

The old pages had two errors of their own. An idempotency key also expires with its change's history. And a distant download of 500 MB takes 1,834 requests at 180 ms, not at most 1,150.

`TestEachLinkOfTheManualResolves` now checks links and anchors.

## Figures that were measured again

Only the downloads were, once each, at ff72f102 and 64d1439b: 38.4 and 46.4 s for 500 MB at 2 and 180 ms (38.7 and 46.7 s before), 0.21 and 1.70 s for a part (0.26 and 1.75 s as the worst of three), and 38.5 and 73.1 s for the join (39.1 and 72.7 s).

`BenchmarkDistantDownload` first timed out. Its worker's capacity was exactly the chunk's size, and a copy is now charged about 0.5% more. No CI step runs it.

## Figures that left the manual

All are from builds between v0.3.0 and 4ff24188, on busy AMD EPYC virtual machines. `git show 4ff24188:docs/PAGE.md` has each method.

| page | figure |
| --- | --- |
| failures | A command commits 0.30 s after the leader is killed, and 1.56 s after it is paused (worst of ten: 0.33 and 1.82 s). After its disk fails, a correction is served within 3.9 s. |
| filters | The query selects 6,683 of 7.7 million rows, in 0.32 MB. DuckDB 1.5 with `httpfs` took 23 s. Beside 32 such queries, the p99 of a one-row read rose from 2 to 9 ms. |
| gateway-api | A gateway with 8 cores answers 10,000 waiting requests of the change feed within 0.5 s. |
| parts | The slowest correction: `mass-repair` 3.0 to 4.4 s, with a repair p99 1.6 to 2.5% above that without parts; `failovers` 3.8 to 4.3 s; `full-disks` 2.2 to 2.8 s; `unequal-fleet` 2.0 to 3.2 s; `large-chunks` 11 to 14 s; `hard-disks` 6.4 to 7.4 s, with a median of 2 s. |
| publishing | The patch of 10 adjacent rows is under 0.01% of JSON Lines, 0.02% of the recommended Parquet, 0.2% of pyarrow's and 0.9% of DuckDB's. That of 5% appended rows is 1.3%, and 4.8 to 4.9% for Parquet. |
| recovery-rule | The models have 1.0 million states (one Raft history), 1.8 million (segments), 0.4 million (the fence) and 0.3 million (the committee). |
| relays | Relayed reads reach 10.5 to 11.7 MB/s at 100 Mbit/s and 20 ms, 57 to 84 MB/s at 1 Gbit/s and 20 ms, 17 to 24 MB/s at 100 ms, and 175 to 365 MB/s without a limit. A short one takes no further round trip. In `fathom-nat`, corrections take 1.7 s in the median, and their whole copies 63 s instead of 56 s. |
| worker | At 90 ms, 500 MB takes 42.4 s, and one part 1.10 s. On a link of 1.5 times the budget, 500 MB takes 41.2, 45.4 and 50.5 s at 2, 90 and 180 ms. Patching 100 rows of it takes 1.0 s and 36 MB of memory on four cores. |
