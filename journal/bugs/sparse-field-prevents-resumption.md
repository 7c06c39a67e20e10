# A filter on a sparse field could not be resumed

**Found by** independent testers (models) of the filters and of the clients.

**Symptom.** `fields=key,old` succeeded for a range, but gave `unknown_field` when it was resumed from a key after the last row with `old`.

**Cause.** Only the rows of the requested range show that a field of JSON Lines exists, and a gateway does not know that a request continues another.

**Fix.** The resumption states `allow_unknown_fields=true`. That hides no misspelling, because the first answer started only after each field had occurred.

**Rejected.** Skipping the check for every `snapshot=N` would give a misspelled `where` an empty answer. Searching the earlier keys would make it scan the whole dataset.

**Tests.** `TestFilterResumesAfterTheLastRowWithASparseField`.
