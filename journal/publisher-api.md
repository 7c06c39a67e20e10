# Bases in the client, and effects on the leader

## The problem

43b8777 ordered a rerun among later changes by inference: marker files beside the credentials, boot times, hashes of
shared manifest records, a timeline of the leader's clock, and hashes of whole imports. Rows 1 to 8 of its known issues
were the cases in which the inference failed. Three more losses needed no fault. A rerun and a new correction can be the
same request, so the request needed one more input: the snapshot on which it is based.

## The client

- **`--force` reads the number when the command starts.** The first version read it in `Client.Put`, which the CLI calls
  after it has read its input. A forced put that waits for a pipe would then have overwritten a correction made meanwhile.
  `TestStalledCommandKeepsALaterCorrection` covers it.
- **A new client refuses an earlier leader.** The first idea was to always send `based_on`, so that the leader's check for
  unknown fields refuses it at no cost. b376605 has no such check, and would have applied the change without any
  precondition. So a `Client` calls `GetSnapshot` before its first change, which costs one barrier.
- **`skip_conflicts` is a new field.** Earlier clients set `skip_outdated` in every import. Reusing its number would have
  skipped their corrections with exit status 0.
- **An import keeps up to 256 records in a change.** One change for each record would make them independent by
  construction, but a large manifest would displace the whole history. The client instead always asks the scheduler to judge
  each record, and fails if the dry run skipped one. With that, a misaligned chunk was at first reported as a conflict that
  `--skip-conflicts` would leave out. Only real conflicts are skipped now.
- **The next base is printed only for a single, whole change.** The highest snapshot of an import's changes may follow
  someone else's correction of its first chunk.
- **An idempotency key still covers a whole manifest.** That binding was first deleted with the hashes that ordered imports.
  Two old regression scripts then published another manifest under a used key, which the docs rule out. An import's first
  change now has the key itself, bound to the manifest's hash. The receipts of 43b8777 have the same form.
- `previous_call` and `previous_change` stay, because an administrative call has no keys and so no base.
  `previous_deletion` went: `previous_call` covers it.

## The leader

A batch is resolved against one state, and committed as effects. An effect that another has invalidated is refused as
stale, and resolved again. The next batch has at most twice as many requests as the last one answered, plus one, so that
requests which all invalidate each other take linear space in the log.

The first plan was that only the leader resolves, and that followers relay whole calls. That is less code, but a change of
60,000 chunks would restart with each term, and `TestLargeSubmissionSurvivesLeaderChanges` transfers leadership every eight
commits. It was dropped on that reasoning, and never built. The receiving scheduler therefore resolves a large call itself,
after it has caught up, and relays single entries. That is safe because the state checks each effect.

Reading that path again showed one loss. A follower that is paused after its last entry, while the other two recover from
the archive, would have taken the new leader's "everything is archived" as its own acknowledgement. Relayed entries now
carry their epoch.

`CreateUpload` at first did not wait for the archive, on the guess that a lost registration only leaks an object. The
history test then had puts that spanned a recovery refused as uploads of another cluster. It now waits, which adds one write to
a put. The times below precede that. [put-latency.md](put-latency.md) removed that wait for `Put`.

## Measurements

Seconds on `dev` with one worker and paused downloads. The releases ran alternately, on 32 cores with a load average of
38 to 110, so only large differences count.

| command | 43b8777 | with effects and the archive |
| --- | --- | --- |
| 20 puts of one row | 1.3, 1.8, 1.6 | 1.5, 2.3, 1.9 |
| import of 300,000 records | 11.0, 15.8, 14.9 | 7.6, 10.6, 8.3 |
| its rerun while they are pending | 11.4, 18.9, 19.7 | 5.6, 5.5, 6.3 |
| atomic import of 100,000 records | 3.9, 4.8, 7.2 | 2.2, 2.0, 2.3 |

A small put is 7 to 26 ms slower; it now waits for a write to the archive. The gain of the imports was not attributed to
single changes.

## The scenarios' publishers

A key has one pending change, so the publishers of `sim` and `bench` wait until the chunks that a change replaces are
visible. The wait counts toward the change's latency. `bench` does not read a snapshot before it starts the clock, because
that call would hide an outage of the schedulers.
