# A silent attempt said nothing about its link or its worker

**Found by** an independent tester (a model) of the read path.

**Symptom.** A link that dropped large packets failed every read after 60 s, without a detour. A failed link held a running engine query for 150 s, and each read through a dead detour for 30 s. Agreement abandoned a computing worker that had only lost the schedulers.

**Cause.** Only a failed dial selected a detour, and handshakes and probes fitted into small packets. Only the schedulers' opinion showed whether a worker ran. A forwarder's connection to a worker had TCP's default timeouts.

**Fix.** A request that is silent for three heartbeat intervals, or a transfer that stalls, starts a probe of its worker, whose request and answer each fill a packet. An answer shows that the worker runs. If a forwarder gets one, and the own path fails before and after that, the request is repeated through forwarders, unless it is an engine's. A forwarder closes a connection whose link has been silent for 8 s.

**Failed attempt.** Engine requests were aborted and repeated in the same way. An independent tester (a model) showed that a link fault of 20 s, which TCP survives, then discarded running computations, and aborted answers that no other request could continue. An engine request now keeps its connection, and [its detour runs beside it](engine-answer-has-one-request.md).

**Cost.** One probe of 4 KiB for each worker with silent requests, at most once in a heartbeat interval. Workers of earlier releases do not pad their answer, so large packets from them are not tested.

**Tests.** `TestLinkThatDropsLargePacketsGetsADetour`, `TestEngineRequestOutlastsATemporaryLinkFault`, `TestPauseOfAWorkerIsNoFailedLink`, `TestForwardedConnectionEndsWithItsLink`, `TestAgreementWaitsForAWorkerThatHasOnlyLostTheSchedulers`.
