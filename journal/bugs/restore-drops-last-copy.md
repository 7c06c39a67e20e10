# A restore at 70% fill dropped last copies that gateways read

**Found by** an independent tester (a model) of the planner.

**Symptom.** After two of three workers had restarted, over half of the queries during the restore could fail with `chunk_unavailable`.

**Cause.** The order of deletions ignored the copies of restarted workers while a known one remained. The last copies collected on one worker, which then needed their space.

**Fix.** The order counts all remaining copies. A deletion that would fill over a quarter of a worker with last copies comes after all others, except those of last copies.

**Cost.** None measured. The order is greedy, so it does not prove that a deleted last copy was unavoidable.

**Test.** `TestRestoreAtThreeQuartersFillKeepsACopyOfEachDiscardedVersion`.
