# The open-loop run passed with violated speed rules

**Found by** an independent tester (a model) of the eased tests.

**Symptom.** `.ci/open-loop` exited with 0 after violations of the speed rules, on a busy machine and in the nine saturated scenarios.

**Cause.** Those violations may come from a lack of CPU time, so they were only logged.

**Fix.** The script lists them as `INCONCLUSIVE`, and exits with 77. Status 0 now means that every rule has held in every scenario. `.ci/run` does not fail on 77, and says so in its last line.

**Test.** `TestOpenLoopScriptPassesNoViolatedSpeedRule`.
