# Long responses to a partitioned gateway starved rare reads

- **Found by:** a developer (a model), as the remainder of [an earlier fix](partitioned-gateway-starves-rare-reads.md).
- **Symptom:** A gateway without contact saturated a worker with stalled responses. The worker refused most reads of a gateway that read every 41 s, which leads to its quarantine.
- **Cause:** A running exempt read prevented the next for 30 s, and the flooding gateway was the first to ask after that. Several such gateways also had a turn each.
- **Fix:** A rare read may start up to 30 s early, which delays the next exemption by as much. A gateway that asks while its exemption is blocked keeps it. While the worker is in contact, all stale gateways share one turn.
- **Rejected:** A block for each gateway would triple the long responses above the upload limit's queue.
- **Check:** A model-written simulation ran the old and the new guard on 1,260 patterns of load without stale gateways. Those with refusals for over 120 s and 8 reads fell from 389 to 52, all with four flooding gateways and responses of 300 s. In five patterns the longest such time rose from 92-105 s to 121-135 s.
- **Cost:** A burst of one more long response. Stale gateways get fewer exempt reads, and [one that read rarely got none](stale-gateway-starves-stale-gateway.md).
- **Test:** `TestLongExemptReadsStarveNoRareRead`, `TestLongReadsOfManyStaleGatewaysStarveNoReportingGateway`.
- **Open:** A partitioned gateway of an earlier release, or one that finds few workers in contact, is not stale for `grace_window`, and has a turn of its own (`TestLongReadsOfManyGatewaysStarveNoReportingGateway`, expected to fail). By reading, an upload limit still refuses an exempt response that would miss its deadline.
