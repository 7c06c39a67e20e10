# Client credentials expired while in use

- **Found by:** an independent tester (a model) of the fixes to credentials and admission.
- **Symptom:** With `--ttl 20s`, a long upload or `dashboard` left expired credentials.
- **Cause:** The client renewed only before a scheduler call, and 49c2a9b enforces the lifetime.
- **Fix:** Transfers and `dashboard` renew in the background. A transfer presents each new certificate to the origin, which extends the open requests of that identity. Clients resume no TLS session with the origin, because it would keep the old certificate. Renewal is also due a third of the lifetime after the certificate's receipt, which a slow clock does not affect.
- **Cost:** One goroutine for each transfer, one `HEAD` request for each renewal during it, and a full handshake for each connection.
- **Test:** `TestClientRenewsDuringATransfer`, `TestDashboardRenewsItsCertificate`, `TestUploadOfARenewedClientOutlastsItsFirstCertificate`, `TestTransferOutlastsTheCertificateThatBeganIt`, `TestClientWithASlowClockRenewsBeforeItsExpiry`.
