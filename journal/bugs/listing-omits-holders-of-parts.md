# A listing named only the first part's holders

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A read of a chunk in parts failed while every worker in the listing's `replicas` ran.

**Cause.** The listing gave the first part's holders as those of the chunk.

**Fix.** `replicas` names every holder, and the new field `parts` has those of each part.

**Cost.** The entry of a chunk in parts is longer, until its join.

**Tests.** `TestListingNamesTheHoldersOfEveryPart`.
