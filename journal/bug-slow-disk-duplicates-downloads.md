# A disk that was slow for all workers caused duplicate downloads

**Found by** the audit on a capped disk, which failed 29 of 48 times; a review (by a model) found that a longer cycle in five tests hid it.

**Symptom.** Downloads that were six cycles late were replaced on workers that were no faster.

**Cause.** An idle worker was assumed to be on time.

**Fix.** A replacement is expected to be late by twice the median overrun of the busy workers. An unfinished download counts up to the silence timeout, so a total stall beyond about three such timeouts still causes replacements. The five tests have their own cycle again.

**Cost.** If most busy workers hang together, their replacement starts up to 2.5 silence timeouts later: 15 s by default.

**Tests.** `TestDownloadsThatAreAllLateAreNotReplaced`.

**Open.** `TestLongStallOfAllDisksDuplicatesNoDownload` is expected to fail. An idle worker shows a stall only once it gets a download, so without the limit, workers that hang together would never be replaced. Most real-time tests still keep their files in memory.
