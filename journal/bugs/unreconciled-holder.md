# A worker that never completed its inventory blocked changes and drains

**Found by** an independent tester (a model) of the core.

**Symptom.** A correction, and the drain of another holder, had not ended after 70 s beside empty workers. `status` had no warning.

**Cause.** The planner counted every alive worker's copy, and the state only eligible ones.

**Fix.** A pending version counts only eligible holders. A worker that has been starting for `repair_delay`, over all its sessions, counts as lost, and `status` names it. It is not marked dead, because a dead worker's copies are not recorded, so a long inventory could never end.

**Cost.** A restart during a change can cause one more download. A new leader counts from the worker's last registration.

**Tests.** `TestHolderThatNeverCompletesItsInventoryIsReplaced`, `TestChangeDoesNotWaitForAStartingHolder`.
