# Schedulers of v0.4.0 ignored `--as-copy`

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `recover --as-copy` exited 0 and authorized an ordinary recovery, which took over the source's archive. `restore --as-copy` kept the source's cluster ID.

**Cause.** The flag was a field of an existing request, and that release checks only changes and datasets for unknown fields.

**Fix.** `DeclareCopy` and `RestoreAsCopy` are procedures of their own, which that release refuses. A test lists every request field that it would ignore, with the reason why it is safe to send; no other was unsafe.

**Cost.** The copy's schedulers must be upgraded first. Without a leader, the refusal takes the client's 15 s of retries.

**Tests.** `TestReleasedSchedulersRefuseToBecomeACopy`, `TestEveryRequestFieldThatTheReleaseLacksIsSafeToSendToIt`.
