# One operator's false inventories hid the holders that had missed a recovery

**Found by** an independent tester (a model) of durability.

**Symptom.** Three workers of one operator claimed a chunk whose holders reached only the gateways. A restarted gateway failed every read.

**Cause.** To bound its memory, the gateway discarded from an absent worker's inventory each version with as many listed workers as its floor.

**Fix.** It counts operators that are not quarantined, and also keeps the first 32,768 other versions of each inventory, so that claims of several operators hide nothing either.

**Cost.** Up to 256 KiB for each absent worker, for one retention.

**Test.** `TestFalseInventoriesHideNoAbsentHolder`.
