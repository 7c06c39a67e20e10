# A rolled-back archive answered reads

**Found by** the history check of the operator's procedures.

**Symptom.** While a recovery refused a rolled-back archive, `config get` gave a value that an acknowledged call had replaced. `dataset list`, `chunk list` and `change list` answered from that archive too, the last even to a publisher whose revocation it lacked. `--wait` and `change revert` said that an acknowledged change did not exist.

**Cause.** Only writes waited until the recovery had heard the nodes, and `config get` and `change list` needed no proof at all.

**Fix.** These reads, and the answer that a change does not exist, wait for the same evidence. `change status`, `chunk explain` and `GetChunkURL`, which a later test caught answering that publisher, wait for the nodes too, but need no proof. `--wait` retries their error, so it outlasts a recovery. `status` and `node list` do not wait, because they must describe the fault, and only administrators can call them.

**Cost.** `config get` and `change list` need a read of the archive or the workers' votes. All wait three heartbeat intervals longer after a recovery, and fail while it lacks a majority of the workers. Meanwhile `--wait` shows no progress, and only `status` names the reason.

**Tests.** `TestHistoryOfOperatorProceduresKeepsPromises`, `TestRolledBackArchiveShowsNoChangeBeforeTheWorkersReport`.
