# Identity, revocation and reconnection

Figures are from one 32-core machine with a load average of 50 to 95: trust the ratios.

## Where a revoked node is refused

Problem: a revoked node must be cut off, and its operator must be able to read why.

- Refusing in the handshake only leaves open connections alone, and gives the client "tls: bad certificate".
- Tracking connections through `http.Server.ConnState` needs wiring in every server.
- Chosen: the `Require` middleware checks and registers each request. A revocation cancels its context and expires its deadlines, which also
  unblocks a handler that is writing. It costs 0.9 to 1.4 µs and 5 allocations per request (`BenchmarkRequire`).

The scheduler's port admits anonymous clients for Join anyway, so it leaves the check to `Require`, whose error names the node. Other ports also check in the handshake.

The initial design gave the file origin no source of revocations. A third kind of stream would have needed scheduler state. It polls `FindRevoked` with the names of its
active clients instead, and asks before each upload. The price is one poll interval of reads.

## Key exchange

CPU time of one handshake, both sides, in three alternating runs of 500 (`BenchmarkHandshake`):

| key exchange | full | resumed |
| --- | --- | --- |
| Go's default, X25519MLKEM768 | 0.86 to 1.18 ms | 0.60 to 0.84 ms |
| X25519 only | 0.97 to 1.15 ms | 0.37 to 0.50 ms |

The guess that resumption makes a cold connection almost free was wrong: TLS 1.3 repeats the key exchange, so it saves about a third. X25519 alone would save
another 0.3 ms, and no measurable time on a full handshake. We kept the post-quantum default. Reconsider if handshakes show in a gateway's profile.

Go keys its session cache by host, so all workers of one machine would replace each other's tickets. `ClientTLS` puts the node name in `ServerName`.

## One connection for each stream attempt

A pooled HTTP/2 transport would send the retry over the connection to the paused scheduler. Each attempt therefore dials its own `http.ClientConn`, which unary calls share.
The handshake timeout is two heartbeat intervals, at least 1 s, and doubles after each round of timeouts: with a fixed one, a node behind a slow link would never connect.
`Reconnect` is ignored during a handshake, for the same reason.

Unary calls and the revocation poll first had fixed timeouts of 1 s and 2 s. On two cores at a load average of 240 they kept timing out, so both now grow.

## Verifying S3 uploads

An upload's key is its SHA-256, so wrong bytes under it block that content until someone deletes the object.

- `x-amz-checksum-sha256` as a signed query parameter: SeaweedFS 4.18 stored other bytes.
- The same as a signed header: SeaweedFS requires the header, and still stored other bytes.

We kept the header, which is the form that Amazon S3 documents; that was not tested against Amazon S3. The workers' verification is the guarantee on every service.
