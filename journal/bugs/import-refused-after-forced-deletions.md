# A repeated import is refused after two forced deletions

**Found by** the end-to-end audit, `TestPromisesHoldUnderFaults`, which failed in about half of its runs.

**Symptom.** A range was deleted twice with `--force`. An old manifest was imported again. The import stopped at that range instead of skipping it, and so did every rerun.

**Cause.** A regression: `isBetweenForcedDeletions` checked that the import began after the first deletion, but not that it began before the second.

**Fix.** It checks both.

**Test.** `TestImportThatBeginsAfterTwoForcedDeletionsSkipsAnEarlierChunk`.
