# Client credentials outlived `--ttl` by 48 hours

- **Found by:** two independent testers (models), of the guards and of the clients.
- **Symptom:** Credentials with `--ttl 2s` deleted a chunk 10 s later, and renewed themselves.
- **Cause:** Only TLS checked the expiry, and a certificate includes 48 hours for clock skew.
- **Fix:** Schedulers and the file origin check the lifetime without that allowance at each request, and abort open calls at its end. The allowance had hidden two faults of the client: it renewed at most once an hour, and kept connections with the former certificate. It also asks every scheduler before it accepts an expiry.
- **Cost:** A file origin whose clock is ahead by more than the remaining lifetime refuses the client. `TestEveryRoleReplacesADueOrExpiredCertificate` had a lifetime of 3 s, which a busy machine would now exceed, and has 30 s.
- **Test:** `TestClientCredentialsEndWithTheirLifetime`, `TestClientIsRefusedAfterItsTTL`, `TestClientRenewsALifetimeBelowAnHourRepeatedly`, `TestExpiryIsFinalOnlyIfEverySchedulerReportsIt`.
