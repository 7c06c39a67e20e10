# A relay's SIGTERM broke the reads that it relayed

**Found by** a developer (a model), while reading the relays.

**Symptom.** A rolling restart of the gateways discarded the computations of other gateways' engine queries on relayed workers, and aborted answers that no second run repeats.

**Cause.** A gateway waited only for its own queries. As a relay it sees encrypted streams, and cannot tell an idle connection from that of a computing engine.

**Fix.** The relay opens a stream to each calling gateway. That one closes its idle connections through the relay, reuses none, prefers other relays, and closes the stream once its earlier connections have ended. The relay accepts new connections until it exits, because it may be a worker's only one.

**Cost.** A relay's shutdown can last `max_query_duration`, as that of any gateway. It does not wait for gateways of v0.4.0, which reset the stream, nor for copies between workers, which resume.

**A related lead was no bug.** A forwarder was thought to close a detour after 8 s of a computing engine. Those 8 s count unanswered keepalive probes, so only a second failed link ends it, and the request is then repeated.

**Tests.** `TestRelayDrainsAComputingEngineButNoIdleConnection`, `TestDrainDoesNotWaitForACallerThatIgnoresIt`, `TestForwardedConnectionOutlastsASilentWorker`.
