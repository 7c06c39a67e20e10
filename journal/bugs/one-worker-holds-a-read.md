# One worker held or failed a read that another could serve

**Found by** independent testers (models) of durability and of the known issues.

**Symptom.** A worker that kept slowing down kept every read until the query timed out. Without agreement, one engine that stopped within its answer failed the query.

**Cause.** A transfer that seemed to end within another window was kept, in every window. An engine's answer could fail over only before its first byte.

**Fix.** That prediction is trusted once for each transfer. An engine's answer [continues on another request](engine-answer-has-one-request.md).

**Failed attempt.** If an engine's answer broke or arrived at under 1 MiB/s, another replica was asked beside it, and the first source that passed the returned prefix, or ended there, took over. An independent tester (a model) showed two regressions. A faulty engine that ended after a CSV header replaced a healthy one that was still computing, so the client got a partial answer that looked complete, under the healthy worker's name. On busy uplinks, the backups more than doubled the bytes, and queries timed out. A takeover only after a break can end the answer early in the same way, because an equal prefix says nothing about the rest. So that mechanism was removed.

**Tests.** `TestDeceleratingWorkerIsReplaced`. For the regressions: `TestShorterAnswerDoesNotEndAPausedEngineAnswer`, `TestShorterAnswerDoesNotEndABrokenEngineAnswer`, `TestSlowEngineAnswerIsComputedOnce`.
