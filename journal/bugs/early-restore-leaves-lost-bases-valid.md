# Bases that a restore of v0.1.0 or v0.2.0 had lost were accepted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the upgrade, a base of the lost history was accepted, and `backup` replaced a backup of that history.

**Cause.** Those releases did not record the number of the restored backup, so the conversion listed no lost history.

**Fix.** The conversion counts every number before such an epoch as lost. A cluster that v0.4.0 has already converted cannot be repaired, because its catalog does not tell that restore from a recovery.

**Cost.** Bases from before that backup are refused too.

**Test.** `TestNumbersBeforeAnUnrecordedRestoreAreLost`.
