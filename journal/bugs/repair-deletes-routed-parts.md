# A repair deleted the parts by which a gateway routed

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** Retired parts served a chunk past their retention. A gateway was cut off from the schedulers, and the chunk was repaired. Within `grace_window`, that gateway answered `chunk_unavailable`.

**Cause.** The parts went as soon as the whole copies had their floor, although the gateway knew none of those.

**Fix.** Parts stay until an eligible whole copy has been listed since the join, or for a retention. The rule reads only the records, so it survives a change of leader.

**Cost.** Parts last up to one more retention if every whole copy of the join is lost or moved within theirs.

**Open.** If the chunk is also replaced within a retention of its repair, the parts go at once. The records of its retired copies no longer tell when they were listed. `TestOnlyPartsStayForARetentionAfterARepairAndAReplacement` is expected to fail.

**Test.** `TestOnlyPartsStayForARetentionAfterTheRepair`.
