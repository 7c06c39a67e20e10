# The replaced object's origin decided a correction of JSON Lines

**Found by** an independent tester (a model) of the fix in json-lines-compared-by-bytes.md.

**Symptom.** If that origin was retired or down, the correction failed after 30 cycles. If it hung, the correction stayed pending. If the object was overwritten with shorter rows, those were counted.

**Cause.** Only a definite refusal fell back to the comparison of bytes, and nothing tied the counted bytes to the chunk.

**Fix.** Every failure to count a replaced object falls back to bytes, with a warning in the log. The count has a timeout of 5 s, plus 1 s for each MB and twice the time that the added objects took. A peer starts after half of it. The other objects of a host that has failed are skipped. The exact count, on which every refusal rests, verifies the SHA-256.

**Cost.** While the replaced object is unavailable, few long rows can replace many short ones without a flag, as in v0.4.0. A put waits twice, before and after its upload: 4 s in all for an origin that is down, and 10 to 18 s for one that hangs. The exact count of a replaced ZIP chunk reads it again for the hash.

**Superseded.** row-guard-sampled-and-waived.md replaces the fallback to bytes with a read of the workers' copies.

**Tests.** `TestReplacedObjectDoesNotBlockACorrectionOfJSONLines`, `TestSlowLinkOfTheLeaderDoesNotWaiveTheComparisonOfRows`.
