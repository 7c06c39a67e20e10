# After a second restore with a slow clock, a rerun undid a repeated correction

- **Found by:** a developer (a model), as a lead. A test of the state reproduced it; it was not run on real processes.
- **Symptom:** A command fails, its range is corrected, and two restores discard the correction, the second under a leader whose clock is behind. The correction is repeated, and the command's rerun replaces it.
- **Cause:** A restore stores a time that follows every discarded change, and a command that began later may replace their repetitions. Without a change since the previous restore, that time came from the leader's local clock.
- **Fix:** The time is never below that of the previous restore, in the replaced state or in the backup. Restores also read the median clock, as changes and beginnings do. So do the other readers of a change's time: the retention after a restore, a skip's numbers, and the ages in `status`.
- **Test:** `TestSecondRestoreWithASlowClockKeepsARepeatedCorrection`, whose six cases failed. No test gives a whole scheduler a wrong clock, so none covers the switch to the median.
- **Cost:** After a restore with a fast clock and no median, later restores keep its time, and refuse more reruns until it has passed.
- **Limit:** A leader that has not reached both other schedulers has only its own clock, as in `TestRerunKeepsACorrectionThatASlowClockWithoutAMedianStamped`.
