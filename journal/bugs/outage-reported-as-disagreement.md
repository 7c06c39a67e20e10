# The end of an outage failed engine queries as disagreements

**Found by** the open-loop audit `silences`, in 48 of 60 runs with 30 clusters on eight cores.

**How it showed.** After all workers had been paused, engine queries got 502 `no_agreement`, although no two answers differed.

**Cause.** The wait for suspect workers counted the outage itself. It had passed when the first worker resumed, so the gateway gave up on the others. A lone answer beside unreachable replicas was also called a disagreement, which clients do not retry.

**Fix.** The gateway stops waiting only once two operators have answered or failed. A lone answer beside unreachable replicas gives `chunk_unavailable`.

**Tests.** `TestAgreementWaitsForSuspectWorkersThatResume` and `TestOneAnswerBesideUnavailableReplicasIsNoDisagreement`.
