# A corrected `blake3` was ignored while its change was pending

**Found by** a developer (a model), from a tester's lead.

**Symptom.** An import had a wrong `blake3`. The corrected manifest exited 0 with "the dataset already has this content", and then failed with the first change.

**Cause.** The comparison of an addition with the current version ignored the root.

**Fix.** From command version 3 on, an addition with another root replaces a pending version.

**Open.** An independent tester (a model) found that a manifest which removes the wrong root still fails with the first change: `TestManifestWithoutARootReplacesAPendingVersionWithAWrongOne` is expected to fail. A version does not record whether its publisher or the leader set its root, so the same rule would make every rerun of a manifest without roots replace its pending versions.

**Test.** `TestCorrectedRootReplacesAPendingVersion`.
