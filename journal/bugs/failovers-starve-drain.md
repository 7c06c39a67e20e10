# Failovers starved a drain under continuous corrections

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With a leader transfer every 20 s, and two chunks that were corrected continuously, a drain had not ended after 400 s. It took 104 to 152 s without the transfers.

**Cause.** A worker takes no further correction once six transfers have preempted a download of a lower priority. Only the leader's memory had that count, so a leader that ruled for less than six transfers never reached it. Repairs were exposed in the same way.

**Fix.** Each periodic barrier carries the counts, like the penalties of workers, and the next leader resumes them. `Apply` does not read them, and a leader of an earlier release ignores them. On the planner's harness, the drain had taken 412 and 602 cycles with failovers, against 132 and 152 without.

**Failed attempts.** The tester used the drain's committed age in the comparison of stragglers and in the choice of a source, without effect. An estimate of the count from the committed age of the waiting download worked with a retention of 30 minutes (152 to 192 cycles), but not with one of 40 s, because committed ages end at about one retention.

**Cost.** A barrier grows by about 20 bytes for each preempted worker and reason, up to about 1,024 of them. A failover no longer lets corrections overtake the limit.

**Test.** `TestFailoversDoNotStarveADrainUnderCorrections`.
