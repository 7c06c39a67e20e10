# Reruns without an idempotency key

Problem: the journey review imported a manifest, corrected a chunk, and imported again. The old contents were a correction like any other, so the data went back.

| option | why not |
| --- | --- |
| A default key derived from the contents, in the client | curl gets nothing. One more line in a manifest regroups its changes, which gives new keys. A failed change could never be retried |
| Require `--expect` for every correction | It changes the meaning of `chunk put` |
| Remember replaced contents in the state machine | Chosen. It costs a 32-byte entry for each replaced version, forever |

A tombstone names the change that removed the contents, and counts only while that change or its successor has not failed. So an abort needs no rollback.

The key is the dataset, range and SHA-256, without the URL: `chunk put` of bytes that were once imported has another URL, and is just as stale.
When the bytes stay and only the URL changes, the key has the URL, or an object could be moved only once.

Skip or refuse: a skipped `chunk put` would exit with 0 while other bytes are served, which a script that meant to revert cannot notice. So a single change is refused.
A non-atomic import skips, because one corrected chunk must not block the new lines of a growing manifest.

A deletion has no contents, so a rerun and a deliberate second deletion of a range look alike. Both are refused if they would remove a newer chunk.
The simulator's and the audit's random deletions set `force` for that reason.

Not solvable here: a job whose first submission comes after a newer correction. Only the job knows what it started from, which is what `--expect` is for.

## A failed change and a later deletion

Problem: a correction fails, its range is deleted, and the job runs again. The range was refilled, because only a newer version in the head made failed contents outdated, and a deletion leaves none.

| option | why not |
| --- | --- |
| A tombstone for the range of each deleted chunk | It misses a failed append, and a failed chunk with other bounds |
| Index failed chunks by range, and give them a tombstone at each deletion | Existing tombstones have no range, so earlier failures would stay unprotected |
| Remember the keys that each request left empty | Chosen. It costs 64 bytes for each such request and 16 for each range, forever |

Only contents that were submitted before are compared with these records, and only with the deletions since then. New bytes cost nothing.

A job that deletes and then adds must stay retryable, although its second deletion is later than its failed addition. So a repeated deletion that removes nothing is not recorded,
and the retry of an aborted deletion does not count against the chunks that were submitted while that one was pending.

The log entry says whether deletions are recorded (`records_deletions`). Otherwise a scheduler that replays an old deletion would refuse a rerun that a scheduler which starts from a later checkpoint accepts.
So a deletion that an earlier release committed still permits the rerun.

At first every deletion set that field, and one deletion under the first upgraded scheduler stopped both others. Schedulers now announce a command version to each other,
and the leader sets the field once all three know it.
