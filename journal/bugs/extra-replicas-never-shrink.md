# Extra replicas never shrank while a chunk was corrected

**Found by** an independent tester (a model) of placement.

**Symptom.** The target was 6 replicas 55 s after the last read, instead of 3 after 12 s.

**Cause.** Each correction inherited the extras with a new timer.

**Fix.** It inherits the timer too.

**Cost.** None known.

**Tests.** `TestExtraReplicasFollowTheReadsOfACorrectedChunk`.
