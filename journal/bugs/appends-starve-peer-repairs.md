# Appends stopped every upload, so a last copy was not repaired

**Found by** an independent tester (a model) of the core.

**Symptom.** While a chunk's origin was down and appends kept its only holder busy, the chunk got no second copy in 100 s.

**Cause.** An urgent download preempted all uploads, and there always was one.

**Fix.** A peer that has waited for ten cycles gets half of the budget for as long as it reads. One with another source has left by then. The tester's chunk now has its second copy after 42 s.

**Cost.** Such an upload halves the speed of the holder's corrections.

**Tests.** `TestSuccessiveUrgentDownloadsDoNotStarveAnUpload`.
