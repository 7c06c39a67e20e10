# Copies stayed separate after the relink timeout

- **Found by:** a developer (a model), as the remainder of [an earlier fix](relinking-delays-a-start.md).
- **Symptom:** Files that a start could not verify in 15 s stayed undercharged until the next start, or until the older was dropped. A file that took over 15 s to read was never linked.
- **Cause:** Relinking was safe only before every other use of the store.
- **Fix:** The running worker continues. It pins both copies against deletion, and replaces a file only while no read has pinned it: otherwise an engine could read a damaged file, and the check of its output an intact one. The worker's accounting follows each link.
- **Cost:** After such a start, one read of each remaining file competes with queries.
- **Test:** `TestRunningWorkerFinishesARelinkThatTimedOut`, `TestRelinkKeepsTheFileOfAPinnedCopy`.
- **Open:** The files are undercharged until they are linked, so `TestDirectoryWhoseRelinkTimesOutStaysWithinItsCharge`, which checks at the first contact, is still expected to fail. It could pass only by delaying that contact without limit, or by linking an unverified file.
