# One stale disk made a recovery seal an outdated archive

**Found by** an independent tester (a model) of the fixes to recoveries.

**Symptom.** A scheduler missed a move that left no pointer, and the other two lost their disks. While the new store was down, a recovery sealed the former archive. The nodes revealed it, but the right `--archive` was then refused.

**Cause.** The recovering scheduler's disk alone counted as proof that the archive had not moved to the origin that did not answer.

**Fix.** Two disks must name the archive, because a committed move is on two of the three.

**Cost.** With one disk left and another origin down, the recovery waits for that origin or for `--archive`.

**Second fix.** With the right `--archive`, the stale disk still refused the recovery until `chunksched recover`, because no pointer showed that the archive continues it. Each segment now repeats the URL, history and sequence of the last move. A disk of that history and URL, without a later record, is replaced, unless its own archive has continued. A disk from before two moves or a recovery still needs the command, and so does any after v0.4.0 has written a segment.

**Tests.** `TestOneDiskDoesNotExcludeAMoveToAStoppedOrigin`, `TestLoneDiskFromBeforeAMoveWithoutAPointerRecovers`.
