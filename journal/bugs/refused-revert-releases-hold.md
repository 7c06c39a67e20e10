# A refused revert published a held change

**Found by** an independent tester (a model) of restores and upgrades.

**Symptom.** After a restore on empty disks, `change revert` with a used idempotency key exited 1, and the held change became visible.

**Cause.** The hold ended after any answer to the revert, not only after the one that clients retry.

**Fix.** Only an accepted or unavailable request releases the change. A dry run releases nothing, so that of a held change's revert stays unavailable.

**Test.** `TestRevertThatIsRefusedForItsKeyKeepsTheHold`.
