# A trickling peer held repairs

**Found by** an independent tester (a model) of durability.

**Symptom.** A holder that sent 17 kB every 6 s kept chunks below their floor, long after the origin had returned.

**Cause.** For a peer selected after an origin failure, each byte extended the deadline, and only a slow origin was ever left.

**Fix.** A download leaves a peer whose range outlasts the silence timeout, for the origin and then the next holder. It keeps its bytes, the interval doubles three times, and the change counts as no failure, so the only source may be arbitrarily slow.

**Cost.** A cancelled range each minute while the only source is very slow.

**Tests.** `TestRepairLeavesATricklingPeer`.
