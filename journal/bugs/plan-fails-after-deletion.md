# `plan --abrupt` failed within the retention of a large deletion

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** It exited with "the placement does not settle".

**Cause.** Since 392f86c, the planner copied replaced versions, but the limit on moved bytes counted only live ones.

**Fix.** Unread replaced versions [are no longer copied](unread-replaced-copies-fill-disks.md), and the limit counts those whose download is under way.

**Cost.** None.

**Tests.** `TestForecastWithinTheRetentionOfALargeVersion`.
