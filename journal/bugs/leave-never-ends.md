# A drain never ended while a chunk got patched corrections

**Found by** two independent testers (models), of histories and of placement.

**Symptom.** The leaving worker built 20 of 20 new versions.

**Cause.** A draining worker could build a correction. Each new copy restarted the retention, and was the base of the next patch.

**Fix.** A draining worker builds nothing. Allowing it while its base is listed would still starve a drain whose chunk is corrected faster than it is copied.

**Cost.** Such a correction waits for one whole download, which the drain needed anyway.

**Tests.** `TestDrainEndsWhileItsChunkIsEdited`.
