# A dry run accepted unknown enum values

- **Found by:** an independent tester (a model).
- **Symptom:** a dry run passed `"format": 99`, which the submission refused.
- **Cause:** only log entries were checked.
- **Fix:** the requests are checked before the two paths part.
- **Cost:** none.
- **Tests:** `TestDryRunRefusesUnknownValues`.
