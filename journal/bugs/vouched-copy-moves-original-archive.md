# A vouched copy moved the original's archive

**Found by** a reviewer (a model) of the design, by reading, and shown by an independent tester (a model) of the operator's tools.

**Symptom.** A copy with copied disks, other addresses and its own empty `--archive` appended to the original's archive, and ended it with a pointer to its own.

**Cause.** A move treated the catalog's former URL as its own.

**Fix.** A move writes to the former archive only if its head names most of these schedulers' addresses. A higher epoch there still fences them, since replaced schedulers have other addresses too.

**Cost.** If two schedulers changed their addresses while the former archive was unwritable, it gets no pointer.

**Tests.** `TestMoveByOtherSchedulersLeavesTheFormerArchiveUnchanged`.
