# A dangling link to an adopted file held capacity

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** Downloads failed for lack of space that the scheduler counted as free.
- **Cause:** The link counted as an unreadable copy of the full size.
- **Fix:** It is charged nothing until its target returns.
- **Cost:** If the target returns, the worker can be above its capacity until the scheduler drops copies.
- **Test:** `TestDanglingLinkOccupiesNoCapacity`.
