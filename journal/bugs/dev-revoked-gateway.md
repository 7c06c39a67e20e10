# `dev` did not reopen after a gateway was revoked

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** It waited for three minutes, and exited.
- **Cause:** Only saved workers were optional.
- **Fix:** Saved gateways are optional too.
- **Cost:** Such a start takes 30 s, and prints a warning.
- **Test:** `TestDevReopensWithARevokedGateway`.
