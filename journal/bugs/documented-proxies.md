# Stock proxies that were set up by the manual broke a gateway's promises

**Found by** an independent tester (a model) of a user's first steps.

**Symptom.** Behind HAProxy 2.6 with HTTP/2, curl exited 0 on an aborted answer. Behind nginx, clients shared one limit or chose their identity, and four followers with `wait=1m` made every client get 502.

**Cause.** The manual named neither the header, nor a timeout, nor the side that needs HTTP/1.1. nginx ends a silent request after 60 s, and then takes the gateway out.

**Fix.** `deploy/proxy` has a configuration of each, which a test runs. A follower is answered after at most 45 s, so the default timeouts suffice for it. A gateway warns of a trusted proxy that names no client. No gateway can make that HAProxy reset the stream, so its configuration offers no HTTP/2, and package `client` uses an [end marker](cut-compressed-answer.md).

**Cost.** An idle follower polls every 45 s.

**Tests.** `TestDocumentedProxiesKeepThePromisesOfAGateway`, `TestFollowerIsAnsweredBeforeTheDefaultTimeoutOfAProxy`, `TestTrustedProxyThatNamesNoClientIsReported`.
