# A follower that matched its older leader stayed diverged

**Found by** an independent tester (a model) of the consensus fixes.

**Symptom.** After the upgrade of a diverged follower, the correct one stopped too, and no scheduler was safe to restart.

**Cause.** The diverged follower sent a digest before its comparison with the leader. A match with that leader did not count as a confirmation.

**Fix.** It now counts, and a follower of an older leader sends no digest before its first comparison.

**Cost.** None known.

**Tests.** `TestOlderLeaderConfirmsTheFollowerThatMatchesIt`, `TestFollowerSendsNoDigestBeforeItsComparisonWithAnOlderLeader`.
