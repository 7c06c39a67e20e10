# A worker stayed above a lowered capacity

- **Found by:** independent testers (models) of the workers and of earlier reports.
- **Symptom:** It kept 2 MB with a capacity of 1.5 MB, beside free space.
- **Cause:** A balance move must leave its destination no fuller than its source, which fails for the last chunks of a small worker.
- **Fix:** A source above its capacity sheds to any destination with room, hot chunks included.
- **Cost:** None. These are still balance moves: they wait behind other downloads and for `pause rebalance`, and keep operators and sites distinct.
- **Test:** `TestWorkerShedsTheReplicasAboveALoweredCapacity`.
