# An engine query stayed blocked after a network outage

- **Found by:** the open-loop audit `silences`.
- **Symptom:** After 6.5 s of packet loss, engine queries timed out at 10 s, while reads of rows took at most 7.6 s.
- **Cause:** A request with a body had no acknowledgement timeout. On a reused connection it waited for TCP's backoff, up to as long again as the outage.
- **Fix:** It gets the timeout of 2 s too, and is then repeated once, without it, on a new connection.
- **Cost:** An engine can run such a request twice. A body above the receive window is sent again if the worker does not read it for 2 s.
- **Test:** `TestUnacknowledgedRequestWithAShortBodyIsLost` and `TestUnacknowledgedRequestWithALongBodyIsLost`.
