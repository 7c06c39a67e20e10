# `--expect` waits behind a change that cannot fit

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** The change stays pending until the fleet grows or the earlier change is cancelled.

**Cause.** A conditional change supersedes nothing.

**Open.** Letting it supersede ended the wait, but it then removed the visible version, which it had not named. `TestNoRerunUndoesALaterChange` found that, and the attempt was undone.

**Test.** `TestChangeWithAnExpectationSupersedesOneThatCannotFit` is expected to fail.
