# One retry budget

## Problem

The router had a rule for each symptom of a backlog: pacing, spacing, wake-ups after a reconnect, postponed bypasses and deferred read-ahead ([worker-connections.md](worker-connections.md)).

## Decision

All five are deleted. Reads refill one token bucket at 9%. A hedge needs a token, and so does an early repetition at replicas that have all failed.
Without one, the read waits half a heartbeat interval. The first failover to each replica is free, because no read may fail that a replica can serve.

## What failed

A proven read advances in 16 KiB frames, so many more breaks deliver nothing. `TestEachChunkAppearsOnceUnderFaults` then showed that a retry period in elapsed time was wrong. Its workload is unchanged.

| the retry period excludes | failed runs |
| --- | --- |
| nothing | about 1 in 25 |
| the time that a chunk waits behind earlier ones | 5 in 150 |
| also stalled transfers; hedges leave half of the burst | 4 in about 300 |
| everything but the read's own backoff (chosen) | 0 in 512 |

The first guess was the empty budget. The cause was that anything slow used up the period before the healthy replica had been asked again.
