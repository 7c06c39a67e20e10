# A gateway served replaced rows unmarked after a suspension

- **Found by:** a review by a model; an independent tester (a model) reproduced it.
- **Symptom:** After a suspension of twice `grace_window`, answers lacked `Chunksched-Stale` for 2 to 9 s.
- **Cause:** Freshness used only the monotonic clock, which omits a suspension.
- **Fix:** Forward steps of the wall clock since the last acknowledged report add to the snapshot's age. `CLOCK_BOOTTIME` was rejected, because it misses a paused virtual machine. Deadlines stay monotonic: a late read of an immutable version is right or fails.
- **Cost:** A clock that is set forward by more than `grace_window` marks answers stale until the next acknowledgement. A pause that no clock of the machine shows remains undetectable.
- **Test:** `TestSuspendedTimeCountsTowardStaleness`.
