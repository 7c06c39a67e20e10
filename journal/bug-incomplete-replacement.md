# A pipe that ended early replaced whole chunks

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A producer died after a whole row, and 100 rows replaced 1,000 after a warning. A cut manifest deleted 200 of 300 rows without one.

**Cause.** Nothing refused a valid prefix of the input.

**Fix.** Put and import refuse under half the former size, and an import keys that it removes but does not cover, unless `AllowShrink` is set. The parts of a split are summed, and pending changes count too. The client checks this, so that released clients keep publishing. A later cut of a file remains undetectable.

**Cost.** A correction or import lists the pending changes and the chunks in its range. A suspicious import takes one more dry run.

**Tests.** `TestIncompleteInputDoesNotReplaceRows`, `TestReplacementFindsLostKeysAndBytes`.

**Open.** `TestSchedulerRefusesAReplacementUnderHalfTheSize` is expected to fail. A released client sends the same request for an intended and an accidental shrink, and its only override, `force`, also disables the rerun guard. A check of only the requests with a `call_id` is possible, and was not attempted.
