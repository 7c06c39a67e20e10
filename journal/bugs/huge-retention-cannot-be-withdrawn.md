# A mistaken retention could not be withdrawn for up to two years

- **Found by:** a developer (a model), as a lead from the code.
- **Symptom:** `grace_window` and `max_query_duration` each accepted a year. After a correction of the value, no retired copy was deleted for that long.
- **Cause:** A gateway that is cut off may still route by the former values, so the former retention is held in full, even across a restore. No command ends it, and none safely could.
- **Fix:** The API and `scheduler --set` refuse to raise either setting above 24 hours. Stored values still open, and can be lowered.
- **Cost:** No longer retention can be set. `pause deletions` keeps copies longer, and can be withdrawn.
- **Test:** `TestExcessiveRetentionIsRefused`.
