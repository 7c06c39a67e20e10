# A corrected `blake3` was ignored while its change was pending

**Found by** a developer (a model), from a tester's lead.

**Symptom.** An import had a wrong `blake3`. The corrected manifest exited 0 with "the dataset already has this content", and then failed with the first change.

**Cause.** The comparison of an addition with the current version ignored the root.

**Fix.** From command version 3 on, an addition with another root replaces a pending version.

**Open.** An independent tester (a model) found that a manifest which removes the wrong root still fails with the first change: `TestManifestWithoutARootReplacesAPendingVersionWithAWrongOne` is expected to fail. A version does not record whether its publisher or the leader set its root, so the same rule would make every rerun of a manifest without roots replace its pending versions.

A later attempt let an addition without a root replace a pending version that has one. The test passed, but it caused a loss. An identical addition is exempt from the checks of outdated chunks, so an outdated rerun became a change of its own. It outlived the failure of the pending change, and would have replaced a correction (`TestOutdatedRerunWithoutARootEndsWithThePendingChangeThatItRepeats`). Recording who set the root does not prevent that. The attempt was undone, because the present effect is an explicit failure that a rerun repairs. A rule that also checks the tombstones and beginnings was not tried.

**Test.** `TestCorrectedRootReplacesAPendingVersion`.
