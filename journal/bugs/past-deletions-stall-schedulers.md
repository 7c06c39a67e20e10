# Refused reruns over many deleted ranges stopped the schedulers

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** during a batch of 4,000 reruns of a chunk with 400,000 deleted ranges, a put to another dataset failed after 21 s.
- **Cause:** the estimate of a log entry's work omitted the deleted ranges that the check of an outdated chunk visits.
- **Fix:** it counts them for each addition. The put took 0.2 s (one run).
- **Cost:** each addition visits the deleted ranges of its keys twice more, up to 16,384.
- **Tests:** `TestDeletedRangesLimitABatchOfReruns`.
