# Steady answers on slow uplinks counted as stalled

**Found by** an independent tester (a model) of the read path.

**Symptom.** On uplinks of 1 Mbit/s, concurrent reads and engine answers were aborted with "no data for 2s", while bytes kept arriving.

**Cause.** Progress was visible only in whole TLS records of 16 KiB, and in whole HTTP chunks of an engine's answer.

**Fix.** Bytes on the socket count as progress, up to one record ahead of the body, so that padding gains nothing. An engine's answer has no stall timeout: other replicas are asked beside it. Only the stalls themselves count toward the exclusion of a replica. While most of a gateway's reads are slow, TCP's retransmissions pause a transfer for seconds. Such a pause then counts as slowness, for up to an attempt timeout: a faster replica can take over, but the read does not fail.

**Cost.** A worker that stops within a record is noticed after up to two stall timeouts.

**Tests.** `TestSteadyAnswerOnASlowLinkIsNoStall`, `TestStallsOnACongestedLinkExcludeNoReplica`, `TestPauseAmongSlowTransfersIsNoStall`.
