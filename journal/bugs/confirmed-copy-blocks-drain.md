# A quarantined worker's unlisted copy blocked its drain

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A worker confirmed a copy, and was quarantined before the change became visible. Its drain then showed one replica forever.
- **Cause:** Only eligible workers' copies were listed, and only listed ones were retired.
- **Fix:** Such a copy is retired once the version has its floor.
- **Test:** `TestDrainOfAQuarantinedWorkerRetiresItsConfirmedCopy`.
