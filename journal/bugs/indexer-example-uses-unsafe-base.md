# The indexer example passed a change's snapshot as its next base

**Found by** an independent tester (a model) of the clients.

**Symptom.** A program that copied it could overwrite another publisher's correction.

**Cause.** The example preceded `after_changes`. A change's snapshot includes changes that its author has not read.

**Fix.** It passes the ID of its previous change as `After`.

**Test.** `TestExampleIndexerKeepsTheChunkOfAnotherPublisher`.
