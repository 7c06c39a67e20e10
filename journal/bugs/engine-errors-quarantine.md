# Any client could quarantine workers through engine errors

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Queries that one engine refused and another answered quarantined two of six healthy workers within 9 s, and blocked a correction.
- **Cause:** A gateway counted an engine's 400 or 502 as a refusal once any replica answered, although that answer is unproven.
- **Fix:** Engine reads record no refusal.
- **Cost:** A worker with a broken engine keeps its copies, and costs its engine queries one more attempt.
- **Test:** `TestEngineOutcomesAreNeverReportedAsFaults`.
