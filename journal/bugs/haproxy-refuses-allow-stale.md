# HAProxy refused `allow_stale=true`

**Found by** an independent tester (a model) of readers.

**Symptom.** Once the schedulers were down for longer than `grace_window`, the configuration in `deploy/proxy` answered every request with its own 503.

**Cause.** All gateways failed `/readyz`, and HAProxy does not fail open.

**Fix.** While no gateway is ready, a second backend uses those that pass `/healthz`.

**Cost.** The file lists each gateway twice.

**Tests.** `TestDocumentedProxiesForwardToStaleGateways`.
