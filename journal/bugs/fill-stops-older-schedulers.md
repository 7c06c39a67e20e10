# A fill stopped the schedulers of v0.4.0

**Found by** an independent tester (a model) of command version 5.

**Symptom.** An upgraded leader restored a backup of command version 5 into an empty cluster whose other schedulers ran v0.4.0. Both exited at the seal's checkpoint, and no leader remained.

**Cause.** A fill takes the backup's command version, and never compared it with the schedulers'.

**Fix.** The leader queries both peers, and refuses the fill if one that answers cannot apply that version, also with `--force`. A peer that is down delays no fill, because the two that answer are a majority. If it runs v0.4.0, it stops on its return until it is upgraded.

**Test.** `TestFillWaitsForTheUpgradeOfEveryRunningScheduler`.
