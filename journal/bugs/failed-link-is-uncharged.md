# The download after a failed link was not charged

**Found by** a developer (a model), and by seeds 10414 and 15435 of `TestRandomClusters`.

**Symptom.** The scheduler assigned more bytes to a worker than its capacity.

**Cause.** Since 046b995, a link shares the charge of its base. A worker whose link failed downloaded a second file, and did not report that.

**Fix.** Such an order has `needs_link`. A worker that cannot link reports `FAILURE_KIND_LINK`. The leader then commits `CHARGE_LINK`, which clears the flag, if the copy fits. Otherwise the planner treats it as any failed download.

**Cost.** The download starts one report and one commit later.

**Tests.** `TestFailedLinkStaysWithinItsCharge`, `TestFailedLinkIsChargedOnlyWithinCapacity`, `TestSeedsThatFoundFaults`. The first formerly demanded two complete files in the space of one. It now has the same bound until the charge, and demands the copy after it.
