# The simulator's report hid "correction p50"

- **Found by:** an independent tester (a model) of the dashboard.
- **Symptom:** The dots of "correction max" covered those of the median wherever a sample had one correction.
- **Cause:** An earlier fix separated equal lines by dashes, which do not apply to dots.
- **Fix:** The first series of a plot has dots of twice the width, if another follows.
- **Test:** None; it is one style rule, checked in a screenshot.
