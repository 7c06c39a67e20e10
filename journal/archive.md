# The archive of the catalog

## Problem

At 43b8777, the loss of all three scheduler disks discarded every change since the last manual backup, and two reverted machines lost changes without a sign (rows 9, 11, 13 and 17 of the known issues of 43b8777). Nothing outside the disks knew what had been acknowledged. This entry covers the storage and the leader's writer.

## When a write counts

A collection deletes old segments, so `If-None-Match` alone lets a delayed writer fill an emptied slot.

| rule | result |
| --- | --- |
| The predecessor still exists afterwards (the first design) | Unsafe. The predecessor can be a seal, which is never collected, or the stray segment of another delayed writer. The model check found the first case too. |
| One listing shows the predecessor and no later segment | Chosen. It is also one request, and the head is never collected. `TestWriteToACollectedSlotDoesNotCount` |

By the model, keeping seals and checking the predecessor add no safety to the second rule. Both are kept, because they cost no request.

## Two writers of one slot

A deposed leader and its successor write equal records, in different batches. Reverted machines write other records under the same sequences, terms and random session IDs, so no identifier tells them apart. A new leader therefore compares every archived record above its committed `archived_sequence` with its own, and a collection waits until that sequence covers the checkpoint. An archive that is ahead proves lost commits only if the leader can still commit a barrier.

## Finding the archive

Empty schedulers have only their flags. So the archive follows the configuration: the leader moves it once no flag covers its recorded URL. The CA's fingerprint is in the path, so clusters that shared an origin before need no flag. An origin that does not answer may have the archive, and so prevents a new cluster.

A hash chain does not reveal a deleted tail. A marker object does, and is written in the background so that it adds no latency. Nothing in the store reveals a rollback of the whole store.

## Latency

Real processes: `dev` with three workers, a file origin and `cycle=1s`; 30 sequential `chunk put --force --no-patch --wait` of 100 rows in each run. The builds alternated. One was the commit before the writer; the other also has the recovery. The 32-core machine had a load average of 53 to 105, so these are rough.

| run | submission to visibility, median (maximum): without | with | whole command, median: without | with |
| --- | --- | --- | --- | --- |
| 1 | 24 (44) ms | 32 (49) ms | 123 ms | 128 ms |
| 2 | 25 (53) ms | 40 (66) ms | 121 ms | 161 ms |
| 3 | 34 (85) ms | 46 (63) ms | 162 ms | 177 ms |

Simulator: `scenarios/fathom-edits.yaml`, about 1,950 corrections in each run, with `archive_write_time` 0 and 100 ms. Both columns include the second commit and the round trips to the store.

| seed | p50: 0 | 100 ms | p99: 0 | 100 ms | maximum: 0 | 100 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.85 s | 2.97 s | 4.32 s | 4.33 s | 42.3 s | 43.6 s |
| 2 | 2.86 s | 2.99 s | 4.23 s | 4.36 s | 99.8 s | 101.1 s |
| 3 | 2.85 s | 2.96 s | 4.18 s | 4.49 s | 41.3 s | 41.3 s |

A decision that is committed during another write waits for the rest of that write. Overlapping writes would avoid that, but a failed one would leave a gap that looks like damage; that was not built. Amazon S3 was not measured.

## Wrong guesses

- **Polls and writes shared one queue,** on the guess that a collision is too rare to matter. At one poll in each heartbeat it affects a few percent of the corrections, and so the p99. A simulator test of a revert showed two write times. A write now overtakes a poll, and records for which nobody waits are held for up to 5 s.
- **A denied listing counted as a read-only store.** With broken permissions, empty schedulers would have started a new cluster. They now wait.
- **The writer looked only at the last two segments.** After the checkpoint was deleted, as by a lifecycle rule, it acknowledged changes that no recovery could load. It now lists everything every ten heartbeats, and writes a new checkpoint.
- **A move was treated as one step.** It is three: the checkpoint in the target, the pointer in the source, and the commit. Either end can be the newer one afterwards, so each names the other, and both are compared. `TestInterruptedOrForgottenMoveLosesNothing`
