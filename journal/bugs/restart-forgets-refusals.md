# A restarted worker served a replaced version again

- **Found by:** an independent tester (a model) of the known issues.
- **Symptom:** A stale gateway got corrected-away rows for another grace window.
- **Cause:** The replaced flags and the times of applied numbers were only in memory.
- **Fix:** `worker.json` keeps both. Ages in the assignment were rejected, because a worker serves before it has one. A flag from an unfinished restore takes effect only at its end; before, a gateway that had missed one commit could be refused its newest versions.
- **Cost:** One small write for each replacement and each 1/32 of a grace window, while a replaced copy exists. The wall clock measures the downtime, so a forward jump makes a stale gateway get `stale_snapshot` earlier.
- **Test:** `TestReplacedVersionStaysRefusedAfterARestart`, `TestUnfinishedRestoreCausesNoRefusal`.
