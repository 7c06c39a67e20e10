# A follower went on after a committed restore had failed on it

**Found by** an independent reviewer (a model) of the design, on a patched build.

**Symptom.** A follower that could not decode the backup kept its empty state, and later led with it.

**Cause.** The error went only to the proposer's future, which a follower does not have.

**Fix.** The scheduler stops, and applies nothing more. Only a refusal that follows from the replicated state, and is thus the same everywhere, lets it continue.

**Cost.** That scheduler stays down until it is upgraded or emptied.

**Tests.** `TestFollowerThatCannotLoadACommittedRestoreStops`.
