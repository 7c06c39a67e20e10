# A gateway stayed isolated after the schedulers had stopped

- **Found by:** an independent tester (a model) of the gateway.
- **Symptom:** A gateway was cut off from the schedulers and reached the workers of one operator. After all schedulers had stopped, it stayed unready, and the holder refused it an unchanged chunk.
- **Cause:** Only a round with two answers ended the isolation. A [relayed proof](minority-in-contact-hides-correction.md) could begin it with one, and so could witnesses that failed later.
- **Fix:** Isolation by proofs ends with them, in the first round with any answer. Isolation by witnesses ends after three rounds whose only answer denies contact. A round without an answer changes nothing.
- **Cost:** If the schedulers still run, and the gateway reaches only a disconnected holder, it now serves a replaced version, marked stale, although it once knew of its isolation. It cannot tell that from an outage (`TestMissedCorrectionIsRefusedWhileNoSchedulerIsReachable`).
- **Test:** `TestIsolationEndsWithItsProofsWhateverTheOnlyWitnessClaims`, `TestIsolationEndsOnceTheOnlyWitnessKeepsDenyingContact`.
