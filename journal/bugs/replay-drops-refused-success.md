# A recovery could drop an acknowledged change that a later build refuses

**Found by** an independent reviewer (a model) of the control plane, with patched builds.

**Symptom.** With one stricter rule in `Apply`, a recovery succeeded, and an acknowledged `dataset set` was gone. No test had the logs of command version 4.

**Cause.** `Replay` accepted any outcome with a record. A refused call stores a receipt, and so has one.

**Fix.** `Replay` fails if anything but a recorded refusal is refused.

**The recording.** `record-logs` captures the inputs that the release's own tests and simulator give to `Apply`, and mutates them: it delays, repeats, omits and edits inputs, and divides the limits on history. It keeps the 744 logs that reach a new statement or a new pair of outcomes. Each step has a digest of its outcomes, and one of every checkpoint record after it. Each log also has its archive, and the states of three recoveries.

The digests omit the texts of refusals, which no rule reads. So the limit on those texts is the one rule that is not covered. Three planted changes each fail the test: a stricter `dataset set`, a refused deletion of a re-created dataset, and other stamps.

**Tests.** `TestReplayFailsIfARecordedSuccessIsRefused`, `TestLogsAndArchivesOfCommandVersion4GiveTheRecordedResults`, `TestRecordedLogsApplyEveryEffectAndOperation`.
