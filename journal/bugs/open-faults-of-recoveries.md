# Open faults of recoveries and of the fence

**Found by** independent testers (models) of the archive, of histories, and of the issues on record. None gives a wrong answer. Each test is expected to fail. No fix was built: the table says what was considered.

| symptom | cause | why it is open | test |
| --- | --- | --- | --- |
| A recovery publishes a decided correction whose copies are lost, and cannot be downloaded. | The epoch's first record publishes each decision. | [No rule avoids that](recovery-publishes-unplaced-chunks.md#what-remains-and-why). | `TestRecoveryPublishesNoCorrectionWithoutAHolder` |
| A base from the last moment before a recovery is refused. | The archive has the decision and not the publication, which is repeated with a later stamp. | The lost number is unknown, so accepting the base could overwrite unseen data. Two runs that publish at N and at N+1 leave the same archive, and the base N is valid in only one. So the archive must get the number before gateways do: either by a second write in the latency of every change, which would also stop all snapshots in an outage, or by reserving it in the decision, which would stop them when the reservation is reached. Gateways could report it, but need not survive. | `TestRecoveryKeepsTheBaseOfAnUnarchivedPublication` |
| In an outage of the archive, a reboot of most workers or their replacement ends all leases. | A vote ends with the boot, and a leader needs half of the archived roster. | [Old disks make both unsafe](archive-outage-ends-leases.md#what-remains-and-why). | `TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage` |
