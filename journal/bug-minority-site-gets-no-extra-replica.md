# Open: a cut-off site with a minority of the gateways gets no extra replica

**Found by** an independent tester (a model) of the clients. 673dc45 has it too.

**Symptom.** Two of five gateways, at one of five sites, lost all remote workers. 12 of 30 chunks stayed unreadable there, and `status` had no warning.

**Cause.** A gateway that reaches under half of the workers sends only probe requests. `detectGatewayPartition` counts those only from most of the fleet's gateways, not most of a site's.

**Fix.** None was tried, for lack of time. A majority for each site would let a site's only gateway cause extra replicas, which the present rule prevents on purpose.

**Test.** `TestSiteWithAMinorityOfGatewaysGetsAnExtraReplica` is expected to fail. Its gateways have sites, and its workers have none.
