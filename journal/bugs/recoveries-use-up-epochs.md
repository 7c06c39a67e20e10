# Recoveries repeated until the epochs were used up

**Found by** independent testers (models) of the archive and of the operator's tools.

**Symptom.** Two schedulers with different `--archive` settings sealed 13 epochs in 45 s. A copy of a cluster sealed one each second: see [the copy](copy-takes-over-its-source.md).

**Cause.** A member supported a seal in an archive that it did not read. Each seal restarts the node, which reset the count of attempts.

**Fix.** Members announce the hash of the head that they read, and a difference stops the recovery with both URLs. Hashes also tell apart two unshared directories with one URL. The seal counts the seals since a recovery last ended. From the fifth on, each waits twice as long, up to an hour, unless an administrator runs `recover`.

**Cost.** A delay after four interrupted recoveries in a row.

**Tests.** `TestMembersThatReadDifferentArchivesSealNone`, `TestRecoveriesThatNeverEndBackOffUntilOneEnds`.
