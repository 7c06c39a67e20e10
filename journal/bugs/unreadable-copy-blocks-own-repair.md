# An unreadable copy blocked its own repair

- **Found by:** an independent tester (a model) of the fixes to gateways and workers.
- **Symptom:** With three nearly full workers, a chunk stayed at two of three replicas.
- **Cause:** The download needed the file's space, and the deletion needed the whole floor on other workers.
- **Fix:** Without space for both files, the deletion needs one holder fewer than the floor, and at least one.
- **Cost:** That repair waits for one retention.
- **Test:** `TestUnreadableCopyIsRepairedWithoutSpaceForTwoFiles`.
