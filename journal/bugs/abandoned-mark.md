# An abandoned recovery mark could prove an old disk

**Found by** the recovery model with 2 terms, 2 entries, 3 restarts and 2 disk faults, after about 440 million states. It had only been checked without marks.

**Symptom.** In the model, a committed entry was lost after 31 steps. That history was not repeated on real processes.

**Cause.** A scheduler that began a new incarnation left its former mark unchanged until it had caught up, because no peer would confirm it again. But a peer in the same condition keeps the new incarnation only in memory. After a restart, it inherited its own former mark, and confirmed the first scheduler's. That one then took an old disk as complete, although it had acknowledged an entry since.

**Fix.** A process that does not continue a mark erases its incarnations first. The term and position stay, so an older disk is still named as such.

**Cost.** After a start on an empty or old disk, the return to the right disk needs both peers. Schedulers in containers that share both the mark directory and the path of the data directory invalidate each other's marks at a start on an empty disk, until their next entry.

**Tests.** `TestAbandonedMarkIsNotInherited`, and `TestRuleIsSafeAndFreeOfDeadlock` with `-large`, where that model now passes with 19.9 million states.
