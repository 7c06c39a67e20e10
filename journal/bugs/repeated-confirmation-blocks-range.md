# A repeated forced put of the current bytes blocked its range

**Found by** an independent tester (a model) of publishing.

**Symptom.** After the second forced put or import of the current bytes, every new command for that range was refused as outdated.

**Cause.** The sequence of a position is the count of tombstones. The second confirmation overwrote the first one's tombstone, so later beginnings had its count, and preceded it.

**Fix.** Each confirming change adds a tombstone of its own.

**Test.** `TestCommandFollowsEachRepetitionOfAForcedAddition`.
