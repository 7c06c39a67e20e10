# A restore returned the stamp of a lost move without its URL

**Found by** an independent tester (a model) of the fixes to rollbacks. It is a regression of [the fix for lost stamps](restore-omits-stamps-of-a-lost-history.md).

**Symptom.** The lost history had moved a chunk's object, and deleted the former one. After `restore`, the chunk had the former URL, and the rerun of the move was refused as a conflict.

**Cause.** The restore stamped the visible chunk with equal contents, and kept its URL.

**Fix.** A chunk whose stamp is lost gets the backup's URL too. That object is checked like those of other restored chunks. If it is missing, `--force` leaves the chunk as it is, without the stamp. A move that follows the loss has a later stamp, and stays.

Omitting the stamp of such a chunk would be simpler, but would let the rerun of a replacement that preceded the move succeed.

**Test.** `TestRollbackReturnsTheURLOfALostMove`.
