# Open: after a link fails, the minority site loses every read

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** Three gateways reached 8 of 12 workers, and two at another site the other 4. All reads at the second site failed.
- **Cause:** `isUnreachable` makes a worker dead on the reports of most gateways, even if it serves the others. Their extra replicas then have no reachable destination.
- **Fix:** None was tried. Exempting a worker that serves a partitioned site would let it count toward floors while most gateways cannot read it. That change of the liveness rule could not be validated in the remaining time.
- **Test:** `TestMinoritySiteKeepsAWorkerThatServesIt` is expected to fail.
