# A site's extra replicas can all cross its failed link

- **Found by:** an independent tester (a model) of f6f3ab9.
- **Symptom:** Two sites without workers reached complementary workers. At a floor of 1, all six extra replicas of one site were unreachable. In a Go test only, they also went to workers that had served the site just before the fault.
- **Cause:** [That fix](site-forgets-unreachable-workers.md) prefers workers that have served the site, and then those that no other site reports.
- **Fix:** Not tried. The former rule failed the more likely case, in which all sites lose the same workers, so it is not restored.
- **Tests:** `TestFurtherExtraReplicasDoNotAllCrossAFailedLink` and `TestWorkersThatServedASiteBeforeAFaultGetNoExtraReplicas` are expected to fail.
