# Commands that were repeated in their order left the older one served

**Found by** an independent tester (a model) of publishing.

**Symptom.** Two commands of one range failed in an outage, and were repeated in their order after the restart. The newer import skipped its correction and exited 0. A newer put or deletion was refused.

**Cause.** The newer command was dated by its marker, and the older one by the commit of its rerun. All beginnings before the scheduler's start were equal, and deletions had none to compare.

**Fix.** A beginning also has the leader's wall-clock time, which decides if either precedes the scheduler's timeline. Deletions and replacements are compared by their beginnings too. A forced request stays dated by its commit.

**Cost.** 8 bytes more for each tombstone, and two tombstones for each deletion. Reruns on two leaders can be misordered by the difference of their clocks.

**Test.** `TestRerunsAreOrderedByTheirBeginnings`.
