# A graceful shutdown truncated an HTTP/2 answer

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** After SIGTERM, a slow client got 1.8 of 3 MB.
- **Cause:** The socket was closed with the answer in its send buffer, and the client's next WINDOW_UPDATE reset it.
- **Fix:** On Linux, every HTTP/2 connection closes only its write side, and discards input until the client closes or stops making progress.
- **Cost:** An unresponsive client delays the exit by up to 35 s.
- **Test:** `TestShutdownDeliversTheEndOfAnHTTP2Response`.
