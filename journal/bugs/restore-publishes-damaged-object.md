# An unforced restore published a chunk with a damaged object

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** A served chunk became unavailable.

**Cause.** The restore did not wait for any version whose object was wrong.

**Fix.** Only a forced restore skips it. Any other waits, and `status` gives the remedies. A forced restore also ends if downloads stall, as with an unreachable origin.

**Cost.** `restore` still exits 0, because hashing every object first would take days. Gateways keep their last snapshot meanwhile.

**Tests.** `TestUnforcedRestoreWaitsForADamagedObject`, `TestOnlyAForcedRestoreEndsWhileNoDownloadSucceeds`.
