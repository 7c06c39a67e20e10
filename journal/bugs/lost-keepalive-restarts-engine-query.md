# A network outage of 2 s restarted running engine queries

- **Found by:** an independent tester (a model) of the fixes to the router.
- **Symptom:** A query of 45 s started again at 30 s, and timed out at 60 s.
- **Cause:** Since c67200a, the [acknowledgement timeout](engine-request-waits-for-tcp.md) stayed set while an engine computed. On Linux it overrides the keepalive count, so one lost probe closed the connection.
- **Fix:** The gateway checks the send queue every 500 ms, and clears the timeout once it is empty.
- **Cost:** One timer for each such request. A host that disappears after its acknowledgement is bypassed like any silent engine.
- **Test:** `TestAcknowledgedRequestOutlastsLostKeepaliveProbes`.
