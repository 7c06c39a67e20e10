# Vouching for an unfinished replacement lost changes

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** A replacement was killed while it caught up. `status` advised `vouch`, which elected a log without a served correction.

**Cause.** The first applied entry stored the history ID, so the next start saw an ordinary disk after a reboot.

**Fix.** A start on an empty or old disk creates the file `incomplete`, and readiness removes it. While it exists, vouching is neither offered nor accepted.

**Cost.** Three fsyncs for each such recovery. A replacement that an earlier release left unfinished has no such file.

**Tests.** `TestVouchIsRefusedForAnUnfinishedReplacement`.
