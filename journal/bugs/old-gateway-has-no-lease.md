# A gateway of v0.3.0 that was cut off during the upgrade served replaced rows

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** It answered with the replaced rows and status 200, three grace windows after a correction.

**Cause.** That release has no lease, and the manual upgraded gateways after the schedulers.

**Fix.** The manual upgrades gateways first. For one that is left running, workers enforce the lease. That release marks each read with `Chunksched-Refuse-Replaced` when its snapshot is no longer known to have been the newest within `grace_window`, and also once it has detected its isolation, which [can be sooner](isolated-old-gateway-is-refused-early.md). Workers have ignored the mark since v0.4.0. They now refuse every such read with 410, which the gateway reports as `stale_snapshot`. Refusing only replaced versions would not do: a worker that is cut off too cannot know them.

**Cost.** Such a gateway fails its reads once the schedulers have been away for `grace_window`, as a current one does by default, and it has no `allow_stale`. While only some workers are upgraded, the refusal can come after the first byte, and aborts the answer; five of eight upgrade histories showed that. The optional run `go test ./e2e/history -upgrade` leaves such a gateway running, against the manual's order, and reports these reads as avoidable failures. An exemption for them was added to the checker and removed again: they are a real cost.

**What remains.** Workers of earlier releases still serve it, and its answers that need no worker, such as listings, are only marked as stale. No upgraded node takes part in either.

**Tests.** `TestReleasedGatewayHasALease`. `TestRollingUpgradeFromTheLastRelease` also takes the other orders under queries and corrections.

**Since v0.6.0.** Schedulers now refuse that release, so the header and its tests are deleted. See [the upgrade rule](../upgrade-rule.md).
