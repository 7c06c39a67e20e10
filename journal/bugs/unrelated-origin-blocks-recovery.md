# An unrelated origin that was down prevented every recovery

**Found by** independent testers (models) of the operator's tools and of the core.

**Symptom.** Without `--archive`, a reboot left no leader while a read-only web origin was down, although the archive and all disks were intact.

**Cause.** Any other origin might hold the continuation of a move that left no pointer. One that came first in the list also hid the archive.

**Fix.** A move is a commit, so two disks that name the archive answer that question, and any running disk that knows a later move objects. An origin that does not answer is then skipped. Two archives that both answer are still refused.

**Limit.** With two empty disks, nothing tells a web server that is down from a file origin with the newer archive, so the recovery waits, and `status` asks for `--archive`. That is the documented wait for an archive that may be unreachable, and breaks no promise: it ends when the origin returns, whereas skipping the origin could lose acknowledged changes. If two running disks are old copies from before a move without a pointer, and its target is down, only the nodes reveal the longer archive.

**Tests.** `TestStoppedReadOnlyOriginPreventsNoRecovery`, `TestArchiveWithoutAPointerIsRefusedUntilTheLeaderRedirectsIt`.
