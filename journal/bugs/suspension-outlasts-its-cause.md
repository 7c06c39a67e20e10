# A suspension outlasted its cause

**Found by** an independent tester (a model) of placement.

**Symptom.** A change stayed suspended for three retentions after its floor was possible again.

**Cause.** Only growth of the fleet's space ended the backoff.

**Fix.** A change that no longer fits stays suspended exactly while that holds. Merely removing the backoff failed: the change adopted its own copies again, and starved a drain. The backoff for fragmentation also ends with a lower floor, or when deletions resume.

**Cost.** None known.

**Tests.** `TestSuspensionEndsWithItsCause`.
