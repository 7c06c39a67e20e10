# A leftover gateway excluded a rebuilt cluster's own gateways

**Found by** an independent tester (a model) of the consensus fixes.

**Symptom.** After a pause of 20 s, the only gateway got no more snapshots, and served replaced rows. Backups and changes failed.

**Cause.** 66ed170 counted only the gateways in contact, and admitted none while that count was zero.

**Fix.** Silent gateways count too. A cluster that has published always admits a gateway that names it.

**Cost.** None known.

**Tests.** `TestLeftoverGatewayDoesNotExcludeTheClustersOwnGateway`, `TestLeftoverGatewayDoesNotStopAClusterWithASilentGateway`.
