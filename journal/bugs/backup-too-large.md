# A confirmed backup was too large to restore

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `backup` wrote 1.1 GB, and `restore` refused it. At 715 MB, 7 of 10 restores on a loaded machine lost their leader; 4 of 4 now succeed.

**Cause.** Only `restore` had a limit, of 1 GiB, because it appended its input to one buffer before decoding it.

**Fix.** The leader decodes the stream as it arrives, so other data is refused at once, and a valid backup needs no limit.

**Cost.** During a restore, each scheduler holds the backup in memory beside the state.

**Tests.** `TestRestoreRefusesOtherDataBeforeItsEnd`.
