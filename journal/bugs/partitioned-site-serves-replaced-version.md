# A site with a partitioned scheduler served a replaced version without end

- **Found by:** an independent tester (a model) of the workers' fixes.
- **Symptom:** A scheduler, a worker and a gateway lost the other two schedulers. Long after the grace window, the gateway still returned corrected-away rows, marked stale.
- **Cause:** Both nodes kept reconnecting to the scheduler without a quorum. The worker took each assignment as current, and the gateway counted its isolation from the last new stream.
- **Fix:** Only a heartbeat, which follows a commit, dates the worker's assignment. Only a heartbeat or a delta restarts the gateway's count.
- **Cost:** A starting worker refuses isolated gateways until its first heartbeat.
- **Test:** `TestAssignmentWithoutAHeartbeatIsNotCurrent`, `TestStreamWithoutHeartbeatsDoesNotRestartTheIsolationTime`.
