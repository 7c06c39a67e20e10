# A drained worker's capacity hid full disks

- **Found by:** an independent tester (a model) of the dashboard.
- **Symptom:** With three disks at 93%, an empty, drained worker lowered the figure to 70%, which ended the banner and the alert.
- **Cause:** The sum of capacities included free space that no download can use.
- **Fix:** A draining or quarantined worker adds only the capacity that it uses.
- **Test:** `TestDrainedWorkerAddsNoFreeSpace`.
