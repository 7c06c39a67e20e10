# A marker is ignored after the publisher's clock is set back

**Found by** a developer (a model), by reading the code.

**Symptom.** A command fails in an outage while the publisher's clock is ahead. The range is corrected, and the clock is set right. The rerun replaces the correction.

**Cause.** A marker with a later time than the rerun's start was overwritten.

**Fix.** A marker whose time is in the future has an unknown age, so it precedes every change.

**Cost.** Such a rerun needs `--force` or `--expect` to replace any chunk.

**Open.** Once the clock has passed the marker's time, the marker is the same file that a later first run with a right clock would write. The first run reached no scheduler, so it has no other time. An uptime in the marker would help only until a reboot; it was not tried.

**Tests.** `TestMarkerWithAFutureTimeKeepsACorrection`; `TestMarkerOfAFastClockKeepsACorrectionAfterItsTimeHasPassed` is expected to fail.
