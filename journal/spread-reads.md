# Spreading a large read over its replicas

## Problem

One replica sent all of a read. Whenever the draw chose a link of 20 Mbit/s, 8 MiB took at least 3.5 s, against a target of 3 s for the slowest read.

## Design

A fetch of the cache from 2 MiB on is cut into one segment for each healthy replica of the nearest tier, at most four, so that all are expected to end together. The largest streams to the reader. The others fill buffers until their turn, and then continue unbuffered, so a wrong estimate of the rows' size costs nothing. Each segment is an ordinary read, with its own Merkle proof and failover. A longer fetch has rounds of up to 24 MiB.

| question | chosen | not built, and why |
| --- | --- | --- |
| the division | once, by measured throughput and latency | pieces of 1 MiB for whichever replica is free: each piece costs a round trip, or another connection |
| when | if it saves 100 ms, or a distant replica is unmeasured | always: on a fast local link it only adds a copy |
| the buffers | half of the read-ahead memory, 64 MiB for the process. Without it, one replica sends everything | unpinned blocks of the cache: a slow client's would be evicted, and fetched twice |

## Measurements

Thirty workers of 20 to 500 Mbit/s and 20 to 200 ms, six gateways, and about 100 reads of 8 MiB among smaller ones in each run, after 50 s of learning. The cache had 8 MiB, so that reads miss. Runs of one row were simultaneous, at a load of 60 to 230, which matters as much as the variants do.

| | the slowest read, each run | p90 |
| --- | --- | --- |
| one replica | 4.2, 5.3, 4.3 and 4.8 s | 2.1 to 2.7 s |
| spread; an unmeasured worker has the mean throughput, at least 10 MB/s | 2.8 and 3.7 s | 1.0 and 1.2 s |
| it has 10 MB/s, and always gets a share | 2.0, 3.7 and 2.0 s | 1.3 to 1.7 s |
| the same in the draw of an undivided read | 4.5, 3.1 and 4.0 s; 2.3 and 2.0 s in shorter runs | 1.3 to 1.9 s |
| it has 2.5 MB/s (kept) | 3.2, 3.1 and 3.6 s | 1.3 to 1.7 s |

The last four rows do not differ beyond the noise. I kept the one whose worst case on an idle fleet is lowest. Its medians are 1.1 to 1.3 times the limit at every size. Three further runs are omitted: the machine ran short of memory, and reads of every size took seconds.

I expected the slow reads to be undivided ones. A trace showed mostly divided ones, with wrong predictions: a worker that was measured while it was busy keeps a tenth of its rate for up to 30 minutes, so an unmeasured home link gets the largest share.

## What remains

- **The slowest read misses 3 s.** A replica that has finished should take over the end of the slowest segment.
- Reads that bypass the cache are not spread.
- A pair still has [two connections](lasting-connections.md#what-remains).

## An engine's backup, which failed

Proven reads can change their worker at any byte, and an engine's answer cannot. To end the wait for a stalled engine on a running worker, I started a backup after a quarter of `max_query_duration`. `TestFaultyBackupsDoNotTruncateARunningEngineAnswer` then returned a truncated answer as complete, and an unordered backup displaced a correct answer. A backup that repeats the bytes so far must not take over from a running worker until another operator confirms it. The change was dropped.
