# The removal of a dead worker forgot its drain

**Found by** a model that read the code.

**Symptom.** A drained worker that returned after 30 repair delays was filled again.

**Cause.** The drain was part of the removed record.

**Fix.** From command version 3, the state keeps the last 10,000 such names, until the worker registers or its drain is withdrawn.

**Cost.** Those names in each checkpoint.

**Tests.** `TestDrainOutlastsTheRemovalOfADeadWorker`.
