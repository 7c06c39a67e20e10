# A repair deleted the parts by which a gateway routed

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** Retired parts served a chunk past their retention. A gateway was cut off from the schedulers, and the chunk was repaired. Within `grace_window`, that gateway answered `chunk_unavailable`.

**Cause.** The parts went as soon as the whole copies had their floor, although the gateway knew none of those.

**Fix.** Parts stay until an eligible whole copy has been listed since the join, or for a retention. The rule reads only the records, so it survives a change of leader.

**Cost.** Parts last up to one more retention if every whole copy of the join is lost or moved within theirs.

**The same after a replacement.** If the chunk was also replaced within a retention of its repair, the parts went at once, because its retired copies had their floor. Their records no longer tell when they were listed, so the leader remembers each chunk that has lost the copies of its join, and keeps its parts until it expires. A new leader assumes that of each replaced chunk, which costs the parts' space for less than one more retention. Keeping the parts of every replaced chunk was simpler, but broke the bound of `TestLaggingWorkersDoNotHoldBackDeletions`.

**Tests.** `TestOnlyPartsStayForARetentionAfterTheRepair`, `TestOnlyPartsStayForARetentionAfterARepairAndAReplacement`.
