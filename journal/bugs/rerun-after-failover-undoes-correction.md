# A rerun undoes a correction after a restart and a failover

**Found by** an independent tester (a model) of the clients.

**Symptom.** A command failed, and a restarted leader accepted a correction. Under another leader, the rerun undid it.

**Cause.** A sequence ends in a delay that each scheduler counts from its own application of a command, or from its start. Delays of different origins were compared.

**Fix.** A command counts as earlier only if the wall clocks agree with the order of the sequences and, within 2 s, with the difference of their delays. Doubt means refusal.

**Cost.** The later of two overlapping commands that different leaders dated can need `--force` or `--expect`.

**Test.** `TestRerunKeepsACorrectionThatARestartedLeaderDated`.
