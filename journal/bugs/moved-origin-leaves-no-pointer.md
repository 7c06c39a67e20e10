# Moving the archive's origin left no pointer

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A reboot during the rolling restart with `OLD=NEW` left no leader, or sealed both archives.

**Cause.** The former URL was relocated before it was opened, so the move saw one store.

**Fix.** The other end of a move is opened without relocation if it would be the same archive. The pointer is written only after a probe object has shown that the stores differ, since two names can reach one. It also needs the former head to name most of these schedulers, because a staging copy uses `OLD=NEW` too.

**Cost.** A former origin that drops packets delays the move by 10 s.

**Tests.** `TestMoveOfTheOriginLeavesAPointer`.
