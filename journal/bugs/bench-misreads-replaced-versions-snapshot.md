# The benchmark reported a gateway that went backward

**Found by** `TestChaosScenarioKeepsEveryPromise`, once, on a busy machine: "served snapshot 2167 after snapshot 2168".

**Cause.** The benchmark lists a chunk and then reads its URL. If a correction falls between the two, `Chunksched-Snapshot` names the last snapshot of the replaced version, and the checker took that for the gateway's own. This was inferred from the two numbers; that run kept no history.

**Fix.** The benchmark records `Chunksched-Newest-Snapshot` where an answer has it.

**Test.** `TestGatewayIsCheckedByItsNewestSnapshot`.
