# After a recovery, reads failed beside two whole copies

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** A chunk was joined, and its parts deleted, during an outage of the archive. The schedulers recovered while its holders were off. Two returned, and every read failed until a third copy had been downloaded.

**Cause.** The recovered catalog had the parts. Only the end of a recovery repeats a join below the floor, and snapshots list no whole copy of a version in parts.

**Fix.** A later join below the floor needs a new command version, and would let one claim retire parts. So both forms are routed: while a part has no listed replica, the list of joins names the complete whole copies, and a read of that part continues on them. Its proof checks them like any replica.

**Cost.** Each commit visits the versions in parts, also in a fleet without engines. Gateways of v0.4.0 ignore the list.

**Tests.** `TestGatewaysLearnOfWholeCopiesWhosePartsAreLost`, `TestConfirmedWholeCopyNeedsNoTestRead`.
