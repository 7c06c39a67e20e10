# One disconnected gateway marked every worker as faulty

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** The only gateway of a site reached no worker, and `chunksched_faulty_worker` was 1 for all eight. A regression of 58d91d3.
- **Cause:** `explainWorker`, which fills the faulty workers of `status` and the metric, included one site's probe requests.
- **Fix:** That part of the commit is undone. Showing the reports only in `node list` was tried and rejected, because it also labels the worker faulty.
- **Cost:** `status` does not warn of a minority site that reaches under half of the workers.
- **Test:** `TestOnlyGatewayOfASiteMarksNoWorkerAsFaulty`. `TestSiteIsPartitionedOnlyIfMostOfItsGatewaysFailAndOneIsServed` required the false entries. It now requires none.
