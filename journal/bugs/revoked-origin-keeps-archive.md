# The leader kept its archive on a revoked origin

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `node revoke` of the file origin, changes were still acknowledged by writes to it.

**Cause.** The client checked the server only in the handshake, and the polls kept the connection open.

**Fix.** The origin's HTTP client checks the connection's certificate before each request.

**Cost.** Revoking the archive's origin stops changes at once, until the archive is moved.

**Tests.** `TestOpenConnectionCarriesNoRequestToARevokedOrigin`.
