# Row reads serialized the failover from a hanging engine

- **Found by:** an independent tester (a model) of the gateway's fixes.
- **Symptom:** With `require_agreement=false`, the queries of a hanging engine moved to other replicas one at a time while another client read rows. 23 of 30 timed out.
- **Cause:** Reads that [waited for a worker's permit](duplicates-overload-healthy-engines.md) polled its count of failed attempts, which each of its row answers reset.
- **Fix:** A duplicate that wins marks the engine as overtaken. That releases each read that starts before the engine's next answer, and no other answer or probe withdraws the release.
- **Cost:** None known.
- **Tests:** `TestOtherAnswersOfAWorkerDoNotDelayTheDuplicatesOfItsHangingReads`.
