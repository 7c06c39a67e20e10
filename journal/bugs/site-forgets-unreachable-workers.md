# A site's extra replicas all went to workers that other sites reported

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** All gateways reached 2 of 20 workers. A site that read few chunks failed its reads until the link returned. A regression of 847a9c9.
- **Cause:** The site's own set held only the workers that it had tried, and its floor of extras went to untried ones.
- **Fix:** Among several sites without workers, each extra after the first goes to an unreported worker that serves the site, else to one that none of those sites reports, else to any unreported one. At a floor of 1, so does the first. Serving workers precede, because across a failed link the other site's reports name exactly the reachable workers.
- **Cost:** The first extra can still be wasted. Later ones can queue at the few workers known to serve the site. A site that no worker serves follows the other sites' evidence, which is wrong across a failed link.
- **Test:** `TestSiteThatHasTriedFewWorkersGetsAReachableExtraReplica`.
