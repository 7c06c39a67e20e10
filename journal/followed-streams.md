# Followed streams

## The problem

A follower polled the change feed and read again. 200 of them caused 237 reads of one 37 kB table, a compaction looked like a reorganization, and each
client had to get resumption right. The target is 10,000 followers with 100 filters on four processors, all within 0.2 s of the first, in 1 GB.

## What a batch is

A stream's whole state is its cursor: the snapshot, the dataset's fingerprint, and three keys (`from`, `nextKey`, `reachedKey`). Each batch is a pure
function of the cursor and the newest snapshot (`follow_plan.go`). So a live stream and a resumption are one code path, and a follower that was slow gets
one diff, not a queue of changes.

- **`reachedKey` was not in the design.** A large correction lowers `next_key`. Without a second key, the stream would then wait for ever at a deleted
  gap that it had passed before.
- **A gateway cannot tell a deleted gap from one that was never filled,** once the deleted versions have expired. Snapshots could carry the catalog's
  deleted ranges, but a dataset's message travels with each new finalized key. Skipping gaps below the finalized key is wrong for a backfill beside a live
  head. So a stream passes a gap that retained versions cover, and otherwise waits and names `gap_end`.
- **The history is the cluster's.** Another dataset's expiry moves its start past an idle cursor. The fingerprint shows that nothing changed in between,
  so such a stream needs no voids and no periodic marker.
- **`rowsChangedAt` is its own field.** The minimum of a chunk's stamp and its `visibleFrom` is the same number at first, but an identical put raises the stamp
  without a delta. A version's row is full at 176 bytes, so the field is a rare one, with a bit in checkpoint pages.

## Sharing

| option | why not |
| --- | --- |
| each follower scans, from the block cache | 40,000 scans a second instead of 400 |
| one goroutine for each filter broadcasts batches | followers differ in `from` and position, so late and resumed ones need a second path, and slow ones a queue |
| cache each chunk's selected rows | a reorganization of 200 chunks needs its own read-ahead, which a scan has already |
| **segments, keyed by filter, fingerprint and key range** | chosen |

A scan writes into segments of about 2 MiB, and stays one ahead of the fastest follower. It never waits for a socket: it ends after 5 s without a request,
and the next request starts another. Followers that wake within 0.5 s of each other find the same segment. A batch is sent only when all of its rows are in
memory, so a failed read is retried within the stream.

A correction's limit counts selected rows. Counting the chunk's bytes would make every correction of a 400 MB chunk resend the history to a follower of one contract.

Small chunks are read whole although the dataset has indexes: 100 filters share one cached read, but would send 100 requests for the index.

**Slow followers.** One holds at most one batch, in a budget. When that is full, streams that have been writing for 2 s are ended, and resume.
A shorter write timeout for all would end slow but healthy links while memory is free.

**Compression.** An encoder takes 2 MiB for each stream. Instead a segment is compressed once, as a zstd frame or as deflate blocks, and markers are stored
blocks. A stream never ends regularly, so gzip needs no trailer. Go's inflater holds a stored block back until an empty one follows, which a test found.

## Figures

The machine had 32 cores and other work, so times are upper bounds, and each row is one run.

`testbed followers`: 10,000 followers with 100 filters, 4 blocks a second, one gateway of four processors. Every row is compared. The followers and the
router of all packets share one process, and one run had 100,000 retransmissions, so the spread includes the test bed's own queue.

| blocks | load | first to last follower: p50, p99 | reads, scans for each block | processors | peak memory |
| --- | --- | --- | --- | --- | --- |
| 60 of 250 kB | 52 | 48, 130 ms | 1.00, 100 | 0.82 | 436 MB |
| 120 of 250 kB | 84 | 73, 184 ms | 1.00, 100 | 0.86 | 484 MB |
| 120 of 250 kB, and 500 stalled followers | 108 | 98, 839 ms | 1.00, 100 | 0.86 | 487 MB |
| 120 of 1 MB | 94 | 117, 1,655 ms | 1.00, 94 | 1.16 | 724 MB |
| 160 of 1 MB, and 500 stalled followers | 89 | 125, 1,324 ms | 1.00, 94 | 1.14 | 894 MB |

A backfill of 306 MB on loopback took 0.6 and 1.5 s in one scan, against 0.5 to 1.1 s for an ordinary query.

`testbed head`: 50 writers, 200 calls a second, blocks of 10 kB, and two reorganizations of 200 blocks a second. Times run from the moment at which
a call was due until a follower in Asia has its rows.

| load | append: p50, p99 | reorganization: p50, p99 |
| --- | --- | --- |
| 80 to 160 | 1.24, 3.82 s | 4.07, 5.52 s |
| 120 to 170 | 1.10, 3.53 s | 3.71, 4.94 s |
| 170 to 260 | 2.28, 6.59 s | 6.68, 7.95 s |

Both targets, 1.3 and 2 s at p99, are missed at these loads. A run at a load above 600 took over a minute for each append, and says nothing.
In the first row, sampled timelines had an append's release at 1.36 s at the median, so the time is spent before the gateways; the stream's own share was
not measured. A reorganization of 2 MB is too large to travel with its call. Its timeline ends at 2.5 s, so about 1.5 s precede it, presumably the upload,
and its download takes 1.8 s against an append's 0.3 s. The writer's later appends wait for it, which should set their p99.

## What remains

- A scan is shared only by equal filters. A thousand distinct ones scan each block a thousand times.
- The simulator has no followers, and scenarios have no compaction.
- A follower that starts after the retention waits at a deleted gap, unless it allows gaps.
