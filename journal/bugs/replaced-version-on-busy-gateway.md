# A busy gateway hid the reads of a replaced version

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** With three of seven workers paused, every read of a listed URL failed for 180 s, but only while the gateway served 100 other chunks.

**Cause.** The planner knew only each gateway's 64 most read versions.

**Fix.** A gateway also reports, in `unserved_versions`, each replaced version of which a read has tried every replica. It repeats the entry for one attempt timeout, so a lost report or a new leader loses nothing.

**Cost.** Up to 1,024 numbers in a report. A gateway of an earlier release reports only its most read versions.

**Tests.** `TestUnservedReplacedVersionIsReportedUntilTheAttemptTimeout`, `TestReplacedVersionWithoutAResponsiveHolderGetsOneCopy`.
