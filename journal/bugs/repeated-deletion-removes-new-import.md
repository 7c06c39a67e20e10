# A repeated deletion removed a later import

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A put was abandoned, a deletion found its range empty, and an import published the same bytes. The repeated deletion removed them.

**Cause.** The key of a beginning has only range and bytes, so the imported version had the put's beginning. c7ee254 applied that order to deletions.

**Fix.** Such a version also records the beginning of its own import. It is earlier than another command only if both beginnings are.

**Cost.** One tombstone for each imported version whose bytes another command began with.

**Test.** `TestImportDoesNotHaveTheBeginningOfAnAbandonedPut`.
