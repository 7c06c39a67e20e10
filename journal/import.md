# The speed of an import, and the limit on pending changes

## Problem

An import registered 22,000 chunks/s at 43b8777, half the rate of 673dc45. The target is 150,000, and a link of 1 Gbit/s allows 800,000.

## Method

The phase `register_catalog` of `bench-control`, on `scenarios/fathom.yaml` with 1 million chunks of 100 MB: three schedulers, 2,000 emulated workers and the file origin.
It includes the dry run of the whole manifest, the commits and the writes to the archive.

| idle machine, 32 cores, alternating | seconds | chunks/s |
| --- | --- | --- |
| a1e20d2 | 40.6; 30.7; 31.9 | 25,000 to 33,000 |
| 2c7f4ed | 11.9; 12.8; 12.8 | 78,000 to 84,000 |

**The target is missed by a factor of 1.9.**

## Changes

The single steps were run once each, at load averages of 25 to 55, so only their CPU times mean much. Those are the leader's, for 1 million chunks.

| change | effect |
| --- | --- |
| Eight batches in flight, in place of one. Each batch had waited for four commits and a write to the archive. | with the next two rows: 19.5 s, against 46 s extrapolated from 200,000 chunks |
| `CheckKnownFields` visits only messages and enums. `protorange.Range` built a path for every scalar. | about 2.7 s before, 0.8 s after |
| A URL segment without an escape skips the decoding. | about 4.5 s before, 2.6 s after, for the whole URL check |
| `skip_conflicts` first tests the whole change, and each chunk only after a conflict. | resolution 3.1 s before, 1.5 s after; the run took 15.6 s |
| Flat rows | `Apply` 3.4 s before, 2.3 s after; the run took 16.0 s, so no visible gain under that load |

The first batch is still committed alone. It binds the idempotency key to the manifest, and may set the dataset's format.
The cost is that change IDs no longer follow key order exactly, and that up to seven further batches are committed after a refused one.

## Wrong guess

A review had blamed `hashChunks` for 0.9 s. It was rewritten without `fmt`, and then restored: it runs only with an idempotency key.

## What stops it

The profile is flat. The dry run takes about 3 s. The scheduler that receives the batches resolves (2 s) and applies (3 s) under one mutex, and its collector takes 8 CPU-seconds.
Each chunk is converted five times: from `ChunkSpec` to a row, twice; to a `CatalogVersion`; to a row again; and to the archive's record.
The next steps would be to parse and encode outside the mutex, and to carry the checkpoint's pages in the log. Neither was tried.

## The limit

Only 1,000,000 pending changes in all were refused, so one publisher could lock out the others. Each name now gets 32,768 of each priority.

- A lower limit, such as 10,000, would refuse an import of 2.6 million chunks, in changes of 256.
- One limit for both priorities would let a publisher's backfill block its own corrections.
- The limit is policy, so resolution checks it and `Apply` does not. Batches in flight can exceed it: a flood on real processes was refused at 33,153. Another publisher's correction then took 1.1 s, against 0.1 s in an idle cluster.

## Parsing outside the mutex

| idle machine, 32 cores, alternating | seconds | chunks/s |
| --- | --- | --- |
| 2745286 | 13.5; 10.7; 11.2 | 74,000 to 93,000 |
| with the changes below | 9.0; 8.9; 7.5 | 112,000 to 133,000 |

**The target is still missed, by a factor of 1.1 to 1.3.**

- A request is parsed before the mutex is taken, and its effect is encoded afterwards. A dry run encodes nothing.
- A cluster without uploads builds no URL to look for one. An import into a cluster with uploads does not get that gain, and was not measured.
- A path segment of plain characters skips the search for hidden separators, and the pattern of an upload's name runs only if its 65th character fits.
- The versions of a pending change share one record of links.

These were not timed apart. On a busy machine, the first two together left the time at 12 s, although they removed most of the resolution from the mutex. Sixteen and 32 batches in flight took 13.9 s and 12.7 s there, against 12.5 s with eight, so that number stayed.

One timed run there had 0.5 s of sorting and batching in the client, 2.2 s for the dry run, and 9.1 s for the commits. A batch spent 20 ms on its barrier, 132 ms on its four log entries, and 63 ms on the archive. All three logs, their checkpoints and the archive shared one disk. Carrying the checkpoint's pages in the log would halve those bytes, and remains untried.

## At 61c01e2c

On another idle host, three runs took 11.3, 9.1 and 9.3 s, alternating with 47.6, 48.1 and 45.9 s at 43b8777. That is slower than the last table. The two builds were not run on one host, so a regression is not excluded.
