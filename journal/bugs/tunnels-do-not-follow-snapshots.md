# A worker kept isolated relays, and closed tunnels that snapshots named

**Found by** an independent tester (a model) of the read path.

**Symptom.** When a site's relays lost the schedulers and the other site, its workers stayed unreadable although other relays worked. When a worker moved to other relays, reads of older snapshots failed after 30 s.

**Cause.** The route's relays ranked among those of the directory, and counted as working while connected. An unneeded tunnel closed after a quarter of `repair_delay`.

**Fix.** The directory's relays rank first. A tunnel stays open, and is dialed again, for the retention after it has left the route.

**Cost.** More idle tunnels for one retention. A worker that restarts reopens only the tunnels of its present route.

**Tests.** `TestWorkerReplacesRelaysThatTheDirectoryHasLost`, `TestTunnelOutlastsItsRoute`, `TestTunnelEndsAfterTheRetention`.
