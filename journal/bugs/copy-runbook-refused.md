# `recover --as-copy` refused two documented set-ups

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** On copies of the data directories, it failed if the source's store was unreachable. With a copied origin and `OLD=NEW`, it called the copy's store the source's archive.

**Cause.** It read the archive that the disks named, and not the disks. And it compared the store with the recorded URL after that URL's relocation.

**Fix.** The scheduler with the newest log writes its catalog to the empty store, from which the copy then starts. For schedulers at other addresses, the store is compared with the location from before the move, which must answer. At first an error counted as another store, and another tester (a model) made a copy seal its running source's archive under a new address.

**Cost.** The copy has the state of the directories, and no longer the source's present one. With an empty store, the command needs two running schedulers.

**Tests.** `TestCopyOfDataDirectoriesNeedsNoAccessToItsSource`, `TestCopyOfAMovedOriginHoldsTheArchiveOfACopy`, `TestCopyRefusesAMovedOriginThatMayBeItsSources`.
