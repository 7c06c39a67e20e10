# A valid change failed with the change that it wholly replaces

- **Found by:** two independent testers (models).
- **Symptom:** a corrected manifest failed with the faulty one. Of two replacements of a cancelled change, the older was published and the newer failed.
- **Cause:** a pending change forgot its replaced ranges and its additions that were identical to pending ones. Each dependent was judged against the aborted change, even after another had inherited it.
- **Fix:** a pending change keeps the keys that its request determines. An abort fails dependents in order up to the first whose keys cover all that the aborted ones alter. That one inherits their removals, and the additions that it repeated, with their downloads. Adding repeated chunks anew would be simpler, but doubles the disk space of a resubmitted backfill.
- **Cost:** `first_version` is zero once a change's additions are not consecutive.
- **Tests:** `TestCorrectedManifestInheritsItsUnchangedChunks`, `TestReplacementsOutliveAFailedChangeThatEmptiesKeys`, `TestSuccessorPublishesTheAdditionsThatItInherits`.

An inherited chunk keeps the age of its first submission. The property test first counted it as the successor's, and reported the retry of a failed correction between the two. That retry is also accepted if the first change succeeds, so the model was changed, not the rule.
