# A slow link from the origin to the leader held every patched correction

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** At 400 kbit/s or 25% loss on that link alone, an edit of a 30 MB chunk was still pending after 100 s.
- **Cause:** Only the leader hashed the object, and its one-byte probe of the origin succeeded.
- **Fix:** A pending version's check also starts on the next scheduler after 10 s plus a second for each 10 MB, or after a late failure. The first complete read decides.
- **Cost:** An origin that is slow for all schedulers sends such an object up to three times.
- **Test:** `TestPeerHashesAnObjectThatReachesTheLeaderSlowly`.
