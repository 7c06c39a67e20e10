# A slow or silent origin stopped repairs from peers

- **Found by:** independent testers (models) of the workers and of placement.
- **Symptom:** With one pending change, repairs of a few seconds were unfinished after 90 to 241 s.
- **Cause:** The change reserved the budget for all its bytes, its ranges held the budget until they arrived, and it preempted every upload. A repair never left a trickling origin.
- **Fix:** A source is slow once a range takes two cycles and a heartbeat interval. Its downloads reserve and preempt nothing. While another source or an upload has demand, its ranges hold a quarter of the budget, and the excess is cancelled. A published version leaves a slow origin for its holders, at doubling intervals. Reserving nothing for probes alone is not enough: sixteen probes hold a whole budget. The three cases now take 13, 23 and 33 s.
- **Cost:** A worker whose own link has under a quarter of its budget repairs from peers, even with `prefer_origin`.
- **Test:** `TestDegradedOriginDoesNotStopRepairs`, `TestDegradedOriginDoesNotStopUploads`.
