# A rolled-back archive answered reads

**Found by** the history check of the operator's procedures.

**Symptom.** While a recovery refused a rolled-back archive, `config get` gave a value that an acknowledged call had replaced. `dataset list`, `chunk list` and `change list` answered from that archive too, the last even to a publisher whose revocation it lacked. `--wait` and `change revert` said that an acknowledged change did not exist.

**Cause.** Only writes waited until the recovery had heard the nodes, and `config get` and `change list` needed no proof at all.

**Fix.** These reads, and the answer that a change does not exist, wait for the same evidence. `status`, `node list` and the status of an existing change do not: the first two must describe the fault, and `--wait` must outlast a recovery.

**Cost.** `config get` and `change list` need a read of the archive or the workers' votes. All wait three heartbeat intervals longer after a recovery, and fail while it lacks a majority of the workers.

**Open.** Until a worker reports, `change status` shows a cancelled change as pending, also to a publisher whose revocation the archive lacks. By the code, `chunk explain` and `GetChunkURL` do not wait either; no test shows that. `status` and `node list` break no promise, because only administrators can call them, and they must describe a waiting recovery.

**Tests.** `TestHistoryOfOperatorProceduresKeepsPromises`. `TestRolledBackArchiveShowsNoChangeBeforeTheWorkersReport` is expected to fail.
