# Credentials with a scheduler's name could not be revoked

- **Found by:** two independent testers (models), of the guards and of the operator's tools.
- **Symptom:** A worker or publisher named `scheduler-1` was admitted, and `node revoke` was refused.
- **Cause:** Revocation goes by name and protects the schedulers' names, but nothing reserved them.
- **Fix:** `token create` refuses such a name. Schedulers, workers and the file origin refuse it in any other role wherever they check for revocation, which covers joins, renewals and earlier credentials.
- **Cost:** A node with such a name needs a new one. Workers learn the schedulers' names from the `Welcome`, and store them.
- **Test:** `TestOnlyASchedulerMayHaveASchedulersName`, `TestWorkerRefusesANodeWithASchedulersName`.
