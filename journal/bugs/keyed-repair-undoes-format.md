# A keyed repair undid a later change of format

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** the rerun of a keyed put, which found its object wrong, submitted its original format again.
- **Cause:** the repair names the current version as expected, which exempts it from the rerun check.
- **Fix:** the repair keeps the current format.
- **Cost:** none.
- **Tests:** `TestKeyedRepairKeepsALaterFormat`.
