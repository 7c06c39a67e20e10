# Eight trickling objects blocked all checks

**Found by** a design review (by a model).

**Symptom.** With eight objects that arrive a byte at a time, no further check started.

**Cause.** Any byte reset the stall timer, and a check kept its slot to the end.

**Fix.** A check below 1 MB/s for five cycles moves to a pool of 64, and is ended only if that is full. A minimum rate alone would have kept every change pending on a uniformly slow origin. Bulk changes have their own queue, and each queue is served from both ends, so that a large import does not delay a later edit.

**Cost.** Up to 72 more connections from the leader.

**Tests.** `TestTricklingObjectsDoNotBlockOtherChecks`.
