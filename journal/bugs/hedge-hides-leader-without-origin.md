# A peer's hash hid a leader that was cut off from the origin

- **Found by:** an independent tester (a model) of the workers, as a regression of [the hedged check](slow-leader-link-blocks-corrections.md).
- **Symptom:** The leader kept leading, and an import published 0.8 chunks a second.
- **Cause:** The peer's result cancelled the leader's read before its stall timeout, which would have started the probes. Every check waited 10 s for the leader again.
- **Fix:** The leader starts the probes whenever it asks a peer. For five minutes, checks start on the scheduler that overtook another, which also covers a link that passes only the probes.
- **Cost:** During those minutes, up to three requests of one byte in each heartbeat interval.
- **Test:** `TestLeaderWithoutOriginTransfersLeadershipAlthoughAPeerHashes`, `TestLaterChecksStartOnThePeerThatWasFaster`.
