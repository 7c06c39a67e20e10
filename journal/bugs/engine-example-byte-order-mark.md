# The example engine rejected a byte order mark

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Queries of a valid chunk gave `query_rejected`.

**Cause.** It decoded the raw file.

**Fix.** It skips the mark.

**Cost.** None.

**Tests.** `TestExampleEngineAnswersThroughAGateway`.
