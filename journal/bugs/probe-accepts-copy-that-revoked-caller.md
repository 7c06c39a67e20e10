# The probe accepted a copy that had revoked the caller

**Found by** an independent tester (a model) of the schedulers' addresses.

**Symptom.** A copy at a former address had revoked the names of its source's nodes and publisher. While the source's schedulers restarted, the publisher exited with "is revoked" and did not retry.

**Cause.** A scheduler announced nothing to a revoked caller, and the [probe](client-follows-copy-at-former-address.md) takes an answer without addresses for a join.

**Fix.** The probe's path announces to each certificate that TLS has verified. Other paths still announce nothing to a revoked one.

**Cost.** A revoked certificate can read the three advertised addresses until it expires.

**Test.** `TestProbeRevealsAnotherClusterToARevokedCaller`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
