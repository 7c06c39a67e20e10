# A replayed skip of numbers dated a command before earlier changes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a power loss, a range was corrected. A newer import of it began before a scheduler's next restart. With that leader it exited 0 and skipped the chunk, and a put was refused.

**Cause.** The skipping barrier advances the change ID and has no `unix_milliseconds`, so the timeline took it for a change of command version 1 and dated it at its replay. No later sample could be earlier. A cycle that raises the epoch had the same effect.

**Fix.** The barrier is dated by `skip_unix_milliseconds`. A raised epoch has no time, so its sample is provisional: a later command with an earlier time replaces it. Recording no sample was tried first, but a leader that had loaded a later checkpoint would then give an earlier beginning a higher change ID.

**Cost.** None.

**Test.** `TestReplayedJumpOfIDsDoesNotBackdateABeginning`, `TestSkipOfNumbersIsDatedByItsOwnTime`.
