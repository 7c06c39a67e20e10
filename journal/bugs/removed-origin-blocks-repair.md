# A URL that could not be resolved hid the peers

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** After an origin left `--origin`, its chunks were not repaired from healthy holders.
- **Cause:** One call returned the URL and the holders, and failed as a whole.
- **Fix:** Workers look up the holders with `peers_only`. The lookup of the URL still fails, so that it moves on to a scheduler with working credentials.
- **Cost:** One more call when a download changes between the origin and peers.
- **Test:** `TestRepairFromAPeerNeedsNoResolvedURL`.
