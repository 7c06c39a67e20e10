# Links admitted more floors than the fleet holds

**Found by** an independent tester (a model) of the planner.

**Symptom.** In a fleet that was 63% full, chunks were deleted and imported elsewhere, and the deletion was reverted. The floors reached 123% of the capacity, and corrections and repairs stopped.

**Cause.** Since 046b995, any number of live versions could share one charge, and a wholly linked change bypassed admission. A move or a repair separates such copies.

**Fix.** A link is free only if its base is not live and has no live link. A linked change passes every check of admission, and must fit at its full size beside the active and reserved replicas.

**Cost.** Replacing a visible chunk with the same bytes needs free space, as in 673dc45.

**Tests.** `TestLinkedChangesDoNotOvercommitTheFleet`, `TestEachLiveVersionOfAFileHasItsOwnCharge`.
