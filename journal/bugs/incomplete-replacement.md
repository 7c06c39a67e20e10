# A pipe that ended early replaced whole chunks

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A producer died after a whole row, and 100 rows replaced 1,000 after a warning. A cut manifest deleted 200 of 300 rows without one.

**Cause.** Nothing refused a valid prefix of the input.

**Fix.** Put and import refuse under half the former size, and an import keys that it removes but does not cover, unless `AllowShrink` is set. The parts of a split are summed, and pending changes count too. A later cut of a file remains undetectable.

That left out the API, `client.Submit` and released clients, so from command version 3 on, `Apply` also compares the sizes, with the same code. A released client sends the same request for an intended and an accidental shrink. Its other changes still pass, and `force` without a `call_id` counts as `allow_shrink`. The client sends the flag at the top level of the call, because 673dc45 refuses an unknown field inside a change. Keys that a request names in `replace` and does not cover are a deletion to the scheduler.

**Cost.** A correction or import lists the pending changes and the chunks in its range. A suspicious import takes one more dry run. A released client needs `--force` for an intended shrink.

**Tests.** `TestIncompleteInputDoesNotReplaceRows`, `TestReplacementFindsLostKeysAndBytes`, `TestSchedulerRefusesAReplacementUnderHalfTheSize`, `TestEachCallerCanStateThatAShrinkIsIntended`, `TestReleasedClientShrinksAChunkOnlyWithForce`.
