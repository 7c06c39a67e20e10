# The file origin served an object before it was durable

**Found by** an independent tester (a model) of the workers.

**Symptom.** While a directory's fsync stalled, a repeated put succeeded. A power loss then removed the visible version's object.

**Cause.** The name was linked, and served, before the fsync. The client skips the upload of an object that exists.

**Fix.** A new name answers 404 until its fsync has succeeded. A start syncs the datasets' directories.

**Cost.** One fsync for each dataset at the start.

**Tests.** `TestObjectIsHiddenUntilItsNameIsDurable`.
