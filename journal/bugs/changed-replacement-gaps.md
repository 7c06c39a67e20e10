# A changed replacement removed a later import or confirmation

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A `--replace` with `--allow-shrink` failed, and its rerun with another manifest removed a later change. In one case, a plain import with a shared record had followed an outage. In the other, a forced put had confirmed a chunk after the replacement's change failed.

**Cause.** The plain import removed the shared record from the replacement's marker. The check against a failed change ignored confirmations.

**Fix.** A marker shows that it is from a replacement. A plain import converts its shared records to hashes that only a replacement matches, so later plain imports are unaffected. The check also compares a confirmation's change ID with the failed one's.

**Cost.** Such a replacement needs `--force` to empty those keys.

**Test.** `TestOnlyAReplacementRemovesTheRecordsOfAFailedReplacement`, `TestCorrectedManifestOfAFailedReplacementKeepsALaterConfirmation`.
