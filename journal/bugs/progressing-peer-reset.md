# Workers reset peer transfers that were progressing

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** A peer that needed over 10 s to drain the send buffer lost its connection.
- **Cause:** The timeout of each write ran until its last byte was acknowledged.
- **Fix:** Any acknowledged byte restarts the timeout, until the response's deadline.
- **Cost:** A slow peer can hold one send buffer of the source's budget for `max_query_duration` and 10 s.
- **Test:** `TestPeerIsResetOnlyIfItAcknowledgesNothing`.
