# One slow, trickling or refusing worker held a read until its deadline

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Reads timed out beside fast replicas, in four ways.
- **Cause:** A replacement closed the transfer first, so a refusal lost a long row, and the slow worker's prompt header won the bypass. Unmeasured replicas were assumed to send 1 MiB/s, whatever the deadline. Any byte of an engine cancelled its backup.
- **Fix:** The transfer is kept until a faster replica answers. A long transfer measures every replica. An engine's backup races for a window of 256 KiB. The first version requested the replacement at an offset that omitted the bytes in the caller's buffer; the reproduction caught that.
- **Cost:** A hung replica can pause a slow transfer for 6 s in every 38. A slowly streaming engine runs on further replicas.
- **Test:** `TestSlowWorkerDoesNotBypassItsReplacement`, `TestReadKeepsSlowTransferIfOthersFail`, `TestLongTransferMeasuresOtherReplicas`, `TestTricklingEngineIsOvertaken`, `TestReplacementOfASlowWorkerContinuesAtTheSameOffset`.
