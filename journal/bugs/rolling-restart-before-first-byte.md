# An engine query failed in a rolling restart before its first byte

- **Found by:** an independent tester (a model) of the fixes to the router.
- **Symptom:** A query that computed for 50 s failed, although two of three holders always worked.
- **Cause:** With agreement, an operator's only retry was used during its outage. Without it, the retries timed out while other engines computed, and a failed engine stayed excluded.
- **Fix:** When a holder first fails after three heartbeat intervals or more, those that failed earlier are asked again. Without agreement, an engine that returned its error after computing about as long is not, because the query is the probable cause.
- **Cost:** With agreement, a query on which all three engines fail late can run up to three more times, so its error comes later.
- **Remainder, fixed later:** Without agreement, restarts of all engines less than three heartbeat intervals apart still failed the query. Each engine that has failed, and not refused the query, now gets one more attempt before the read fails. A query that crashes engines therefore crashes each twice (`TestEngineReadOutlastsRestartsAtEqualIntervals`, `TestOnlyAFailedEngineIsAskedOnceMore`).
- **Test:** `TestAgreementOutlastsARollingRestartOfEngines`, `TestEngineReadOutlastsARollingRestart`, `TestRequestsAreBoundedIfEveryEngineFailsLate`.
