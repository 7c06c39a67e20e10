# Three mismatches with hashicorp/raft and bbolt

**Found by** a review of the libraries' source (a model). Each test below failed before its fix.

## A follower rejected entries that it had compacted

After a lost response, the leader repeats an entry. If the follower's snapshot is newer than the leader's, Raft rejects the request, the leader sends its older snapshot, and the follower acknowledges it without installing it. That repeats until the leader's next compaction. It needs a compaction without trailing entries, which follows every conversion.

The transport now drops the entries up to the follower's snapshot from a request. It still rejects one that has another term at the snapshot's index, or a higher one below it. Installing the older snapshot was the alternative, but that moves an applied state backward.

All three members were reported as safe to restart meanwhile. A member now counts only if it stores the asking node's last applied entry, within the query timeout.

`TestFollowerAcceptsARepetitionOfCompactedEntries`, `TestLaggingFollowerMakesOtherRestartsUnsafe`.

## A retry after a failed sync overwrote durable pages

After a failed sync of the meta page, Bolt rebuilds its free list from the page cache, which already has the new meta page. The retry then reuses the pages of the last durable transaction.

Stopping all writes would be safe only until the restart: the next process sees the same page cache, and writes when it opens the file. It would also turn one I/O error into a manual restart. Instead, both meta pages are written and synchronized again before the next transaction, and at every open. If the kernel has evicted the page meanwhile, writes fail until a restart.

`TestRetryAfterAFailedSyncKeepsTheDurablePages` builds the image of a power loss during the retry. Before the fix, it had a value that was never committed.

## A write to a truncated file ended the process

`Update` rolls back after a panic by reading the whole tree in another goroutine, where the fault is fatal. An explicit `Begin` and `Rollback` reads nothing, so the scheduler reports `disk_failed`. `TestWritesToATruncatedDatabaseReturnErrors`.

**Remainder.** If a commit's own write fails, Bolt still reads the tree, and an unreadable page then ends the process. No data is lost. Only a stored free list avoids that, and it slows every commit.
