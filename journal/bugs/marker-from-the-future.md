# A marker is ignored after the publisher's clock is set back

**Found by** a developer (a model), by reading the code.

**Symptom.** A command fails in an outage while the publisher's clock is ahead. The range is corrected, and the clock is set right. The rerun replaces the correction.

**Cause.** A marker with a later time than the rerun's start was overwritten.

**Fix.** A marker whose time is in the future has an unknown age, so it precedes every change.

**Cost.** Such a rerun needs `--force` or `--expect` to replace any chunk.

**Second fix.** Once the clock had passed the marker's time, the rerun was dated late by the step. On Linux a marker now has the boot ID, and the wall clock minus `CLOCK_BOOTTIME`. A rerun in the same boot subtracts any decrease of that difference. It ignores an increase, which a paused virtual machine also causes.

The test modelled the fast clock only by `StartedAt`, which is also what a right clock writes for a later first run. It now shifts the marker's boot time by the same lead.

**Cost.** If two runs are in time namespaces with different offsets, the rerun can be dated early, and so be outdated.

**Open.** After a reboot, or on another system, the marker is the same file that a later first run with a right clock would write. Treating every marker of another boot as of unknown age was rejected: each correction that is rerun after a reboot, or from a volume on another host, would need `--force`, which disables every check. A step after the rerun has read the marker is not detected either.

**Tests.** `TestMarkerWithAFutureTimeKeepsACorrection`, `TestMarkerOfAFastClockKeepsACorrectionAfterItsTimeHasPassed`, `TestMarkerTimeMovesOnlyByABackwardStep`. `TestMarkerOfAFastClockKeepsACorrectionAfterAReboot` is expected to fail.
