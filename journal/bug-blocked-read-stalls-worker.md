# A blocked read stalled the whole worker

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** While one read was blocked in the kernel, no garbage collection could finish, so the process stalled. This was shown in a test that blocks the call by seccomp, not on a real file system.
- **Cause:** Cached pages were read by a raw `preadv2(RWF_NOWAIT)`, which the runtime cannot preempt.
- **Fix:** Files are read by ordinary calls.
- **Cost:** Some CPU time for each read; not measured.
- **Test:** `TestBlockedReadDoesNotStallTheProcess`.
