# One wrong `--archive` prevented the recovery of the other two schedulers

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three empty schedulers elected no leader, and `status` blamed the network.

**Cause.** The first name among equal disks recovers. That member found no archive, so it saw no need.

**Fix.** A member that finds no archive gives way, as one does that cannot read it. If a peer reads one, its problem names that URL and the flag.

**Test.** `TestMemberThatFindsNoArchivePreventsNoRecovery`.
