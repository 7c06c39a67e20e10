# The upgrade from b376605 refused reads beside an idle holder

- **Found by:** an independent tester (a model) of the fixes to gateways and workers.
- **Symptom:** With two of three holders upgraded, at 85% of the total query capacity, 8% of the reads got `workers_overloaded`.
- **Cause:** A gateway does not read from a worker without proofs while an upgraded holder is overloaded.
- **Fix:** None is safe. An old worker's honest range of one file, and its forged range of another, can be the same bytes, and a root can be compared with a range only through a proof or the whole file. Any client can cause overload, so a fallback lets that worker [falsify reads](overload-reaches-unproven-worker.md) at will. Fetching and hashing the whole file for each read would multiply the load that caused the refusal. The limit is now an upgrade step.
- **Cost:** During that upgrade, a chunk has only the capacity of its upgraded holders.
- **Test:** `TestOverloadOfUpgradedHoldersAdmitsNoUnprovenAnswer`. `TestOldWorkerAddsCapacityToOverloadedUpgradedOnes` shows the refusal, and is expected to fail.
