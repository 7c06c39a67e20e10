# Client credentials expired while in use

- **Found by:** an independent tester (a model) of the fixes to credentials and admission.
- **Symptom:** With `--ttl 20s`, a long upload or `dashboard` left expired credentials.
- **Cause:** The client renewed only before a scheduler call, and 49c2a9b enforces the lifetime.
- **Fix:** Transfers and `dashboard` run `Client.StartRenewal`.
- **Cost:** One goroutine for each transfer.
- **Test:** `TestClientRenewsDuringATransfer`, `TestDashboardRenewsItsCertificate`.
- **Open:** The file origin still aborts the upload (`TestUploadOfARenewedClientOutlastsItsFirstCertificate`), and renewal follows the client's clock (`TestClientWithASlowClockRenewsBeforeItsExpiry`).
