# An interrupted hash of an object restarted from byte 0

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** Behind a proxy that cuts responses at 20 MB, a linked change stayed pending.
- **Cause:** The leader's check was one request.
- **Fix:** After a transient error with progress, the check continues at the offset reached.
- **Cost:** None.
- **Test:** `TestInterruptedObjectCheckResumes`.
