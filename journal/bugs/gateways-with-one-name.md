# Gateways that shared a token served replaced rows after `--wait`

**Found by** an independent tester (a model) of the core.

**Symptom.** With six gateway processes on one token, 266 of 552 reads right after `import --wait` had the old row, unmarked.

**Cause.** The leader kept one tracker for each name, which the last report overwrote. A scheduler also closed the name's earlier stream, so the processes kept disconnecting each other.

**Fix.** The leader tracks each process, which its random report sequence identifies in every release. A barrier repeats the name for each process, so a new leader knows how many to wait for, and `Apply` is unchanged. A scheduler keeps up to 64 streams of a name, and refuses a starting process above 16, because a name has one rate limit for reports.

Making a displaced process unready was rejected: processes on different schedulers never displace each other, and released gateways would ignore it.

**Cost.** A restart looks like a second process, so `--wait` waits until the ended one is silent: up to 8 s, as for a gateway that stays down. Processes of one name still count as one gateway in `status`, which warns of them, as witnesses against a worker, and in read rates.

**Elections.** At first, a new leader that inherited one process of a name took the first to report for it, so a second one that started during the election hid the running one. A starting process now always counts as an additional one. That delays `--wait` by up to 16 s after the restart of a whole cluster.

**Tests.** `TestGatewayProcessThatStartsDuringAnElectionDoesNotReplaceTheRunningOne`, `TestStatusWarnsOfGatewaysThatShareAToken`, `TestServedNumberWaitsForEveryProcessOfAGatewayName`, `TestEndedProcessOfARestartedGatewayIsForgotten`, `TestSilenceOfAnEndedGatewayProcessAddsUpAcrossLeaders`, `TestGatewayProcessesWithOneNameKeepTheirStreamsUpToALimit`.
