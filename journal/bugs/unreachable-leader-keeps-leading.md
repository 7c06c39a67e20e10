# A leader that accepted no connection was never replaced

**Found by** an independent tester (a model) of the core.

**Symptom.** After a firewall closed the leader's port, every command failed and all workers became dead. A wrong MTU on that path failed every large call. `status` printed an empty cause and remedy.

**Cause.** Raft uses connections that the leader dials, so it kept committing. Reports and calls use connections that others dial. The diagnosis was omitted while commits arrived.

**Fix.** Every 2 s, each follower sends the leader a request that fills a packet, on a new connection. If that fails, and the same request reaches the other follower, its status says so. The leader polls those statuses, and abandons its term once both have said so for the stall timeout, with that timeout's allowance for slow peers and its backoff. One follower's fault, or a fault of all links, starts no election. Peers' handshakes bypass the admission of workers, so a busy leader passes.

Missing report batches were rejected as the signal: they still arrive with a wrong MTU, and through a firewall that keeps established connections.

`status` gives a cause and a remedy whenever it fails.

**Cost.** One TLS handshake a second on the leader. Both followers need this release.

**Tests.** `TestLeaderWithoutInboundTrafficIsReplaced`, `TestOnlyALeaderThatAloneAcceptsNoNewConnectionIsReplaced`.
