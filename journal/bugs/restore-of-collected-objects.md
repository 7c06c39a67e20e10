# `restore` accepted a backup whose objects were gone

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** A chunk that had been served until the restore became unavailable.

**Cause.** No object was checked.

**Fix.** Before the proposal, the leader checks the size of each visible version's object. It refuses if one is missing or the origin keeps failing. A forced restore marks the missing ones as wrong, and does not wait for their placement.

**Cost.** One request for each chunk, 128 at a time: by calculation, 47 s for 200,000 at 30 ms. An object with the right size and wrong bytes is found only by its download.

**Tests.** `TestMissingObjectOfAVisibleChunkIsReported`.
