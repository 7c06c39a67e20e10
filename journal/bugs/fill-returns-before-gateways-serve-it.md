# `restore` into a new cluster returned while the gateways served the lost history

**Found by** independent testers (models) of the core and of the operator's tools.

**Symptom.** For about 8 s after "restored as snapshot N", queries gave the discarded rows, on which a job could base a valid correction.

**Cause.** A fill has no changes to wait for, so the client waited only for a scheduler.

**Fix.** The status says whether a gateway may still serve the lost history, by the rule that `--wait` applies to a change. Without any gateway in contact, that ends after six heartbeat intervals.

**Cost.** With a gateway and no worker, `restore` waits for one, unless it has `--wait=false`.

**Tests.** `TestFillReturnsOnceTheGatewaysServeIt`.
