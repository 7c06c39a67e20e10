# A change that waited for space blocked others while deletions were paused

**Found by** a developer (a model).

**Symptom.** While deletions were paused or the watermark was stalled, a change without space delayed all younger additions for two of every three retentions.

**Cause.** It got the first claim to the space that deletions free, although none could be freed.

**Fix.** No change has that claim while deletions are paused, or the watermark is below the newest commit whose retention has ended.

**Cost.** Younger changes can take the remaining space meanwhile.

**Tests.** `TestWaitingChangeBlocksNothingWhileDeletionsAreBlocked`, `TestStartedChangeBlocksNothingWhileDeletionsArePaused`.
