# A disk that was slow for all workers caused duplicate downloads

**Found by** the audit on a capped disk, which failed 29 of 48 times; a review (by a model) found that a longer cycle in five tests hid it.

**Symptom.** Downloads that were six cycles late were replaced on workers that were no faster.

**Cause.** An idle worker was assumed to be on time.

**Fix.** A replacement is expected to be late by twice the median overrun of the busy workers. An unfinished download counts up to `repair_delay`. It counts only up to the silence timeout for a last copy, after a reported error, under `origin_budget`, or once a download that was on time has shown that other workers are faster. The five tests have their own cycle again.

**Cost.** If all busy workers hang together without an error, their replacement starts up to 2.5 repair delays later: 5 minutes by default. With the shorter limit, it is 15 s.

**Tests.** `TestDownloadsThatAreAllLateAreNotReplaced`, `TestLongStallOfAllDisksDuplicatesNoDownload`.

**Open.** `TestStallOfAllDisksBeyondRepairDelaysDuplicatesNoDownload` is expected to fail. An idle worker's reports are the same whether or not its disk is slow, so without a limit, workers that hang together would never be replaced. A worker whose file operation hangs for 10 s reports a failed disk, and its downloads are replaced at once.

**Failed attempt.** `getStallLimit` had no limit while most busy workers were late, no error was reported and no download was on time. That passes the test. But if only the six busy workers of twelve hang, the change was not visible after 3,000 cycles, against 307 with the limit. The leader gets the same reports in both cases, so no rule on today's reports passes both, and a duplicate download is better than a change that never ends. A full fix needs a disk probe that the leader can request of an idle worker; it was not attempted.

**A longer limit** of 100 repair delays also passes the test, and only moves the failure. `TestDownloadsAreReplacedIfOnlyTheBusyWorkersHang` now holds the other case, and fails with that limit. The two tests give the planner the same reports, and require opposite decisions by cycle 360.

**A reported probe was designed, and not built.** Idle workers already probe their disks once a minute, and report a probe that hangs for 10 s. So a report of the last completed probe would pass the test, whose idle workers stay silent, but change nothing for real ones: a disk that is merely slow completes a probe of a few bytes, and a hung one is excluded already. Only a write of a download's size shows whether an idle disk is faster, and that is the duplicate. The waste stays within each worker's budget.
