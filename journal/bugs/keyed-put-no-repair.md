# A put with its idempotency key did not repair a wrong object

**Found by** an independent tester (a model) of the clients.

**Symptom.** The repeated put exited 0, and the chunk still named the damaged object.

**Cause.** The client uploaded the next generation, but the key's receipt ignores URLs, and returned the first change.

**Fix.** If the visible chunk names an earlier generation of the same upload, `Put` submits a new change that expects that version, so it cannot undo a later correction.

**Cost.** Such a put returns another change ID than the first.

**Tests.** `TestWrongObjectIsBypassedReportedAndRepaired`.
