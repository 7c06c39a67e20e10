# A staging copy's backup filled the empty production cluster

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `restore` exited 0 although the refused gateway served the lost history. The copy's revocations outlasted the right backup.

**Cause.** Only datasets made a fill need `--force`.

**Fix.** It also needs `--force` if the file `cluster-id`, a refused gateway or a worker's proof names a cluster, and none names that of the backup. A fill still keeps the replaced cluster's revocations, because a revoked key must not become valid again; the refusal says so. After a forced fill, the command keeps waiting while gateways are refused and none is accepted.

**Cost.** `--force` or `--as-copy` to fill a cluster whose credentials have served another.

**Tests.** `TestBackupOfAnUnexpectedClusterNeedsForce`, `TestFillIsNotServedWhileItsOnlyGatewayIsRefused`.
