# `--expect` waited behind a change that cannot fit

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** The change stayed pending until the fleet grew, and failed if the earlier change was cancelled.

**Cause.** A conditional change superseded nothing.

**Fix.** It supersedes like any other. The commit has the effect of both changes in order, so the expected version is the one that it replaces. It still fails if the earlier change fails or is cancelled first. A first attempt was undone because `TestNoRerunUndoesALaterChange` compared the expectation with the visible version. That model now applies the superseded changes first, and checks what each removes.

**Cost.** None.

**Test.** `TestChangeWithAnExpectationSupersedesOneThatCannotFit`.
