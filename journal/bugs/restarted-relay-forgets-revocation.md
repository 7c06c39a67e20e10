# A restarted relay accepted a revoked worker

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** A gateway that restarted while the schedulers were down accepted a revoked worker's tunnel and sessions.

**Cause.** It asked only the snapshot that it serves, which is empty until a scheduler has confirmed the stored one.

**Fix.** It loads the stored snapshot before it starts the relay, and uses its revoked names until it serves a snapshot.

**Cost.** The relay starts after that load.

**Power failures.** At first the file was never flushed, so a power failure could lose the recent revocations, or all of them after a rewrite. It is now flushed, in the background, when the revoked names change, and at each rewrite while any name is revoked. A failure before that flush ends is like one before the update arrived.

**Tests.** `TestRestartedRelayKeepsRevocations`, and `TestWritesOfRevokedNamesAreFlushed`, which records the flushes and cuts no power.

**A failed write.** An independent tester (a model) of that flush saw that an idle gateway never repeated a failed write, not even at its shutdown. It now does both (`TestFailedWriteIsRepeatedWithoutAnUpdate`).
