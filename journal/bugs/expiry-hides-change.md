# A committed change was reported as refused

- **Found by:** an independent tester (a model) of the fixes to credentials and admission.
- **Symptom:** Credentials expired while `chunk delete` awaited its commit. It reported only the expiry, and the rows were deleted.
- **Cause:** The client returned a retry's `RefusalError`, although the first attempt's outcome was unknown.
- **Fix:** An expiry or revocation after such an attempt gives `ErrUnavailable`. The error also names an expiry if another scheduler is down.
- **Cost:** An attempt that reached no scheduler counts as unknown, too.
- **Test:** `TestCredentialRefusalAfterAnUnknownOutcomeIsNotARefusalError`, `TestExpiryIsReportedWhileASchedulerIsUnavailable`.
