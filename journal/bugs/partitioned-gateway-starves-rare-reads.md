# A partitioned gateway's load quarantined an honest worker

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** A gateway without contact to the schedulers saturated a worker with `--query-capacity 1/s`, and the leader changed. Two other gateways read from it every 41 s with a timeout of 0.2 s. The worker was quarantined after 209 to 290 s.
- **Cause:** [The exemption of rare reads](rare-reads-miss-exemption.md) applied only if the worker had served no read for 10 s. The partitioned gateway's reads prevented that, and the exemption that followed a refusal expired before the next rare read. The new leader had no list from the partitioned gateway.
- **Fix:** A gateway's first read in 30 s gets the next exemption up to 10 s early, unless a refused gateway was served less recently. A flooding gateway never qualifies.
- **Cost:** A burst of one more read above the query capacity. The next exemption is delayed by as much, so the average is unchanged.
- **Test:** `TestRareReadsAreServedDuringAFloodOfOtherGateways`, `TestRareReadsOfManyGatewaysStarveNoOtherGateway`.
- **Remainder:** [Long responses still starved rare reads](long-exempt-reads-starve-rare-reads.md).
