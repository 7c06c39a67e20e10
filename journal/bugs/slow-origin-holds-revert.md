# A slow origin held a revert

**Found by** an independent tester (a model) of the fix in revert-of-overwritten-object.md.

**Symptom.** At 200 KB/s, the revert of 20 MB was pending after 40 s, with the wrong rows visible, although every worker had the chunk.

**Cause.** The wait for the hash was bounded by bytes, and not by time.

**Fix.** A leader gives all such hashes of a change the same 5 s. Then it checks only the sizes, and hashes the objects after the publication, as for a large revert. These hashes no longer queue behind those of other changes.

**Cost.** An object that was overwritten with the same size, and arrives that slowly, is listed by `status` instead of failing the revert. Readers get the right bytes from the workers.

**Tests.** `TestSlowOriginDoesNotHoldARevert`, `TestOverdueHashOfARevertedObjectFollowsItsPublication`.
