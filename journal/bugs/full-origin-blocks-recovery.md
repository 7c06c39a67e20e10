# A full file origin prevented a recovery

**Found by** an independent tester (a model) of the core.

**Symptom.** With 130,000 chunks and an origin whose disk another program had filled, a reboot left no leader, and so no `origin gc`.

**Cause.** Each seal writes a whole checkpoint, and the origin's reserve had a constant 4 MiB.

**Fix.** The reserve grows by twice the size of the archive, up to 512 MiB or a quarter of the disk. The origin measures that after each MiB of writes or 256 deletions, which also refills the reserve after a collection.

**Cost.** That disk space, and its writes, which delay the request that causes a measurement.

**Test.** `TestFullFileOriginHoldsTheCheckpointsOfTwoRecoveries`.
