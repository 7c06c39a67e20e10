# A worker that missed a correction served the replaced version

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** A stale gateway that had been refused got corrected-away rows again, marked stale, for a whole grace window.
- **Cause:** The worker dated every commit that it had missed from its own return.
- **Fix:** A full assignment carries samples of the commits' ages, from the scheduler's own clock and from the committed time, which survives restarts. The worker stores them. They apply only within the query's epoch, because an unfinished restore supersedes no snapshot. In its first second, a worker delays stale queries until its first heartbeat. A worker that reaches no scheduler cannot know of the correction.
- **Cost:** About 2 kB in each full assignment.
- **Test:** `TestReplacementDuringDowntimeIsRefusedAtOnce`, `TestFullAssignmentDatesCommitsFromBeforeARestart`.
