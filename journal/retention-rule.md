# Retention rule

## Problem

A gateway up to W behind must find the data that it routes to, for the whole of a query (P1, P6), and yet retired copies must not pile up behind slow nodes (F2). Wall clocks can be wrong (P9).

## Options

| option | why not |
| --- | --- |
| Delete when every gateway has acknowledged | one cut-off gateway stops all deletion: F2 with gateways for workers |
| Delete after W | a query that starts at W runs for up to `max_query_duration` more |
| A timestamp in the log | compares the clocks of two leaders; an hour's step deletes early |
| The worker times the retention | its timer restarts with it, and it cannot know whether the floor is met elsewhere |
| The leader's monotonic clock from when it applied the retiring commit, plus the watermark, plus the floor | chosen |

The others were rejected by counterexample, and not built.

Every scheduler records when it applied each number, so a follower that takes over loses nothing. A restart or an installed checkpoint starts all retentions again. The cycle carries only `expired_number`, the highest commit older than the retention, so the state machine checks all three conditions without a clock.

The price at Fathom's rates is 500 corrections/h × 3 × 500 MB × 40 min = 0.5 TB, plus about 1 TB from drains, of 400 TB.

## Details that a simpler form misses

- **A gateway cannot measure its age from arrivals.** With updates ten minutes late but steady, a heartbeat arrives every 2 s. Freshness has to be a round trip, so barriers acknowledge reports, and the gateway counts from when it sent the report.
- **A new leader does not know who is connected.** It orders no deletion for five heartbeats, and publishes nothing on the strength of a worker that it has not heard from. The first barrier of a term asks all nodes to report at once, which keeps that from costing a heartbeat interval.
- **A restart withdraws a delete order**: `dropping` goes back to `retired`, since the disk may be an older one.
- **Lowering the retention** keeps the old value for one old period, as an isolated gateway still routes by it.
- **A silent scheduler makes a third of the workers silent.** Schedulers forward empty batches too, so the leader can tell, and postpones its verdicts.
