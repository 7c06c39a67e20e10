# A worker that served only audits counted toward floors

- **Found by:** a developer (a model), as the remainder of [an earlier fix](refusing-worker-counts.md).
- **Symptom:** A worker that refused every gateway with 429 was never replaced if it served the schedulers, or if it ran 673dc45, whose overload makes an audit inconclusive.
- **Cause:** Neither an audit nor one gateway can tell that worker from one that is busy with other gateways.
- **Fix:** Every five heartbeat intervals, each gateway lists the workers that have admitted one of its reads or sent it bytes, including lost hedges, and tries again those that have only claimed overload. The leader quarantines a live worker that is on no list, while gateways that others serve keep reporting its unanswered reads for `repair_delay`, and at least a minute. That takes two gateways, unless there is only one. It takes ten times as long, and always two gateways, if a gateway sends no lists because it runs an earlier release or has recently lost contact. Gateways' reports still quarantine at most a third of the fleet.
- **Cost:** About two bytes for each serving worker in a list, and one cancelled attempt for each silent worker stays open for 30 s. After a gateway stops for good, a refusing worker counts for up to ten repair delays.
- **Open:** See [the later fix](one-read-excuses-all-refusals.md).
- **Test:** `TestWorkerThatServesNoGatewayIsQuarantinedWithoutAFailedAudit`, `TestOutdatedGatewayOnlyDelaysTheQuarantineOfARefusingWorker`, `TestPartitionedGatewayDelaysTheQuarantineOfItsWorker`, `TestReportsListASlowWorkerAsServingButNotARefusingOne`, `TestWorkerIsListedAsServingWhileItsTransferAdvances`.
