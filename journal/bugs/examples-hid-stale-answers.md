# The examples returned corrected-away data without a mark

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Behind a cut-off gateway, three examples returned former rows or counts.

**Cause.** None read the stale mark.

**Fix.** All fail. A stale listing also says so in its body, because SQL sees no header.

**Cost.** They fail in a long outage of the schedulers.

**Tests.** `TestParquetExamplesPrintExactRowsOrFail`, `TestExampleGatewayRefusesAStaleSnapshot`.
