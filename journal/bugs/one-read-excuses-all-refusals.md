# One read in each repair delay excused all of a worker's refusals

- **Found by:** a developer (a model), as the remainder of [an earlier fix](worker-serves-only-audits.md).
- **Symptom:** A modified worker counted toward floors if it served one read in two minutes, or let engine queries time out. A passed audit ended its quarantine while it still refused reads.
- **Cause:** Any list of serving workers erased all evidence, a cancelled engine query counted as served, and the leader ignored reports about a quarantined worker.
- **Fix:** A list excuses 20 s of refusals before and after it, and the rest accumulates. The same evidence postpones a release. An engine query without an answer counts as served only on a worker of an earlier release, since a current one [admits other reads under any load](busy-worker-starves-gateway.md).
- **Cost:** The quarantine of a worker that stops serving begins up to 20 s later.
- **Open:** A worker that sends some bytes about every 40 s is too close to an honest one at the lowest limits (`TestWorkerThatSendsSomeBytesEveryFortySecondsIsQuarantined`). One that ignores engine queries and claims an earlier release sends what a saturated worker of that release sends (`TestWorkerThatIgnoresEngineQueriesAndClaimsAnEarlierReleaseIsNotListedAsServing`). Both tests are expected to fail. A worker knows when it is quarantined, so no test during that time tells a repaired one from one that will refuse again. Gateways also try it last, so it usually gets no read: to require a served read would keep a repaired worker quarantined without limit. Only the growing quarantine limits it (`TestWorkerThatGetsNoReadInItsQuarantineStaysQuarantined`, expected to fail).
- **Failed attempt:** A release from this quarantine also required a gateway's list of serving workers within `repair_delay`. That passed `TestWorkerThatGetsNoReadInItsQuarantineStaysQuarantined`, and broke no other quarantine test of the scheduler's core. It was reverted, because that test's reports and audits are exactly those of an honest worker whose overload has ended. Gateways try it last and its copies are replaced, so it would never be listed or released. Trial reads would release it, but also a modified worker that serves only while it is quarantined.
- **Test:** `TestWorkerThatServesOneReadInEachRepairDelayIsQuarantined`, `TestWorkerThatServesOnlyAuditsStaysQuarantined`, `TestWorkerThatIgnoresEngineQueriesIsNotListedAsServing`, `TestWorkerThatIsOnEveryThirdListIsNotQuarantined`.
