# The idempotency key of an unchanged request expired early

**Found by** an independent tester (a model) of publishing.

**Symptom.** After 270,000 requests that changed nothing, the rerun of a keyed `chunk delete --force` deleted a later chunk, although the history is documented to hold 500,000 changes.

**Cause.** Unchanged requests have their own queue, which held 262,144, and a key ends with its entry.

**Fix.** From command version 5 on, both queues have the same limit. So every key outlasts 500,000 changes of either kind.

**Cost.** Up to 238,000 more entries, about 50 MB (calculated).

**Test.** `TestKeyOfAnUnchangedRequestLastsAsLongAsTheHistory`.
