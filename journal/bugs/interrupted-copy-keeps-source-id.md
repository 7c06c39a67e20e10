# `recover` after an interrupted `recover --as-copy` kept the running source's ID

**Found by** an independent tester (a model) of the fixes of copies.

**Symptom.** Copies of the data directories restarted between the command's exit and the seal. A plain `recover` then succeeded, and the copy ran with the source's cluster ID.

**Cause.** The archive that is written from a copied disk has no addresses, so the check for a running source probed nobody.

**Fix.** `recover` refuses an archive without addresses that is not at its recorded URL, and says to repeat `recover --as-copy`.

**Tests.** `TestArchiveOfAnInterruptedCopyContinuesOnlyAsACopy`.
