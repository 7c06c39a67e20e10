# The rerun of a failed put undid an import of its bytes

**Found by** an independent tester (a model) of the clients.

**Symptom.** It replaced the imported URL.

**Cause.** An upload's beginning was ignored if the current chunk had the same bytes.

**Fix.** It counts if an upload would replace an intact, imported object of the same format.

**Cost.** None.

**Tests.** `TestRerunOfAFailedPutKeepsALaterImportOfItsBytes`.
