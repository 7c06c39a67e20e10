# One worker's reads crashed or starved other workers

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Unread HTTP/2 requests crashed all holders of a chunk, or failed the gateways' reads behind an upload limit.
- **Cause:** Peer responses had no limit, and shared the upload queue equally with gateways.
- **Fix:** Limits for each worker, each operator and all; one HTTP/2 stream for each connection; a reset after 10 s without delivery; one position in the upload queue for all peers. Peers cannot run engine queries.
- **Cost:** A peer that pauses for 10 s repeats its ranges.
- **Test:** `TestUnreadPeerResponsesAreLimited`, `TestCancelledReadsAndPeersDoNotDelayAGateway`.
