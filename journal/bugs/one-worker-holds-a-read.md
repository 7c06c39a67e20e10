# One worker held or failed a read that another could serve

**Found by** independent testers (models) of durability and of the known issues.

**Symptom.** A worker that kept slowing down kept every read until the query timed out. Without agreement, one engine that stopped within its answer failed the query.

**Cause.** A transfer that seemed to end within another window was kept, in every window. An engine's answer could fail over only before its first byte.

**Fix.** That prediction is trusted once for each transfer. If an engine's answer breaks or is slow, `engineStream` asks another replica beside it, and continues with whichever source first exceeds the returned prefix with the same SHA-256. So the result is always one engine's whole answer.

**Cost.** Answers without agreement are hashed and copied once more. One that arrives at under 1 MiB/s for three heartbeat intervals is computed and sent by further replicas.

**Tests.** `TestDeceleratingWorkerIsReplaced`, `TestTricklingOrStalledEngineIsOvertaken`, `TestEngineAnswers`, `TestLongerAnswerWithAnotherPrefixIsNotSpliced`.
