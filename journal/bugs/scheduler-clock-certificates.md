# One scheduler's wrong clock locked nodes out

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A scheduler was 10 days ahead for 6 s. Three workers that joined meanwhile were refused after the correction. Started 40 days ahead, it locked itself out.
- **Cause:** A certificate that was not yet valid was installed, and counted as neither expired nor due.
- **Fix:** A node refuses such a certificate, and asks the next scheduler. A client also refuses one that ends before its current one. A token counts as expired only if a majority says so. Every 10 s, a node checks its own certificate, and replaces an invalid one.
- **Cost:** If both clocks were ahead at a renewal, the node needs its token, and a client new credentials.
- **Test:** `TestJoinSkipsASchedulerWithAWrongClock`, `TestRenewalSkipsASchedulerWithAWrongClock`, `TestNodeRejoinsIfItsCertificateIsNotYetValid`, `TestRunningSchedulerReplacesItsCertificateAfterAClockStep`.
