# A fenced leader reported killed workers as healthy

- **Found by:** an independent tester (a model) of the dashboard.
- **Symptom:** With the origin and a chunk's three holders killed, of four workers, one killed worker stayed "healthy". The dashboard, `status` and `chunksched_unavailable_chunks` said 0 while queries got `chunk_unavailable`. They also said that a new leader was counting, although the leader had not changed.
- **Cause:** Without the archive and half of the workers, a leader runs no cycle. Only a cycle commits a worker's silence and updates the planner's counts, and the queries reported those. "Counting" was true whenever the planner had work in a term's first `repair_delay`.
- **Fix:** A fenced leader answers queries from the times of the workers' reports, and counts the chunks itself. It commits and decides nothing from that. "Counting" ends with the planner's first complete review. Until then, the two gauges are omitted instead of 0, so their alerts keep the previous value.
- **Cost:** While fenced, one pass over all versions for each list of chunks below their floor, and for each `status` after the silent workers or the catalog have changed. A suspect worker that returns meanwhile stays suspect until the fence ends.
- **Tests:** `TestFencedLeaderReportsSilentWorkersAndTheirChunks`, `TestLeaderCountsChunksOnlyAtTheStartOfItsTerm`.
