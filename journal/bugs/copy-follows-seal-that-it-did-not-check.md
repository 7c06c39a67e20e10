# A copy followed its source's seal after it had checked another archive

**Found by** a developer (a model), as a timeout of `TestCopyOfDataDirectoriesFollowsNoSealOfItsSource` in 1 of 6 runs under load.

**Symptom.** After `recover --as-copy`, one scheduler stayed in the old epoch, and the two others reported "the archive belongs to the schedulers map[]". None became ready.

**Cause.** `followSeal` read the seal, and then called `CheckDisk`, which searches for the archive again. While a copy's store is empty, the search ends at the source's archive. `recover --as-copy` wrote the copy's first archive, which has no addresses, between the two searches of two schedulers. They had read the source's seal, compared their disks with the copy's archive, which has no seal to refuse, and joined the source's history. Their logs went to `superseded/`. The third scheduler, which alone knew of the command, then had no majority in its epoch.

**Wrong guess.** The changes to moved origins, reused epochs and upgraded sources (43d6c341, 50cc56e0, 48e34189) are not involved. Under load, the test failed in 3 of 60 runs on bf550bd7, which precedes them, in 3 of 60 on 9173b9ce, and in 0 of 240 with the fix.

**Fix.** `followSeal` reads the seal again after `CheckDisk`, and joins its history only if that is still the archive's. Otherwise its next iteration starts again.

**Cost.** One more read of the archive's head for each seal that a scheduler follows.

**Limit.** The second read does not detect a search that changes its result twice within one `CheckDisk`. That needs a configured store that is empty or unusable, then has an archive, and then is empty or unusable again.

**Tests.** `TestMemberFollowsNoSealThatChangesDuringTheDiskCheck`, and with real processes `TestCopyFollowsNoSealOfItsSourceIfItsStoreFillsDuringTheRead`, which pauses the source's origin during the first read. Both fail without the fix.
