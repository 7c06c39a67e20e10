# A corrected `blake3` was ignored while its change was pending

**Found by** a developer (a model), from a tester's lead.

**Symptom.** An import had a wrong `blake3`. The corrected manifest exited 0 with "the dataset already has this content", and then failed with the first change.

**Cause.** The comparison of an addition with the current version ignored the root.

**Fix.** From command version 3 on, an addition with another root replaces a pending version.

**Test.** `TestCorrectedRootReplacesAPendingVersion`.
