# A cut-off site with a minority of the gateways got no extra replica

**Found by** an independent tester (a model) of the clients. 673dc45 has it too.

**Symptom.** Two of five gateways, at one of five sites, lost all remote workers. 12 of 30 chunks stayed unreadable there, and `status` had no warning.

**Cause.** A gateway that reaches under half of the workers sends only probe requests. `detectGatewayPartition` counted those only from most of the fleet's gateways, not most of a site's.

**Fix.** The same rule also applies to each named site, for that site's reports only. Liveness is unaffected. Such a site without workers has its own set of unreachable workers: in the shared set, the two sides of a failed link would exclude every worker.

**Cost.** A site's only gateway can cause extra replicas of the chunks that it fails to read, within the budgets and the space for extras, until no worker has served it for `repair_delay` or a minute.

**Tests.** `TestSiteWithAMinorityOfGatewaysGetsAnExtraReplica`, `TestSiteIsPartitionedOnlyIfMostOfItsGatewaysFailAndOneIsServed`, `TestSitesWithoutWorkersGetTheirOwnExtraReplicas`.
