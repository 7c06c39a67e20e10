# `status` advised emptying the only current disk

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** For a running scheduler that refused a seal, the remedy was to "replace it by one with an empty data directory".

**Cause.** A scheduler of another epoch answers no status query, so it got the remedy for a lost machine.

**Fix.** Its last greeting says whether it is in a later epoch, or cannot accept the archive. The remedy is then to keep its directory. Its state is still `unreachable`, and a restart is safe, because it keeps the disk.

**Test.** `TestStatusAdvisesToKeepADiskThatRefusesASeal`.
