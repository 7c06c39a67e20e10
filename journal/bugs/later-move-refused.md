# The later of two failed moves was refused

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** Two moves of one chunk failed in an outage, and were rerun in their order. The second was refused. So was a later correction or deletion.

**Cause.** Only bytes without a tombstone counted as of their beginning, and every move leaves one.

**Fix.** An import that is not deliberate stores its beginning for a move whose URL and format were never submitted. Every other move still counts as of its commit.

**Cost.** One more tombstone for each move.

**Open.** If both imports have the same new bytes and a manifest changes, the first is no move, and its date may be that of another URL, so the second is still refused: `TestLaterURLOfNewBytesFollowsTheRerunOfAChangedManifest` is expected to fail. No fix was tried. It refuses 1 of 80 random histories, of which 12 were refused before.

**Test.** `TestRerunOfAMoveCountsAsOfItsBeginning`.
