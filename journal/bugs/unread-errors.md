# Unread error documents crashed a gateway

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** About 50 HTTP/2 connections exhausted 2 GB.
- **Cause:** Errors were outside every limit, had no write deadline, and repeated the whole path.
- **Fix:** HTTP/2 requests and large headers of every route reserve memory, with a share for each address. Every write has a timeout. Details are truncated. The same load now peaks at 205 MiB.
- **Cost:** One address has at most about 11,000 open HTTP/2 requests. A client that reads nothing for 5 min loses its answer.
- **Test:** `TestUnreadErrorsAreLimitedInNumberAndTime`.
