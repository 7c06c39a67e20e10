# A restarted relay accepted a revoked worker

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** A gateway that restarted while the schedulers were down accepted a revoked worker's tunnel and sessions.

**Cause.** It asked only the snapshot that it serves, which is empty until a scheduler has confirmed the stored one.

**Fix.** It loads the stored snapshot before it starts the relay, and uses its revoked names until it serves a snapshot.

**Cost.** The relay starts after that load. The file is not flushed, so a power failure can lose the revocations of the last seconds until a scheduler answers.

**Tests.** `TestRestartedRelayKeepsRevocations`.
