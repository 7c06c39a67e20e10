# Open faults of recoveries and of the fence

**Found by** independent testers (models) of the archive, of histories, and of the issues on record. None gives a wrong answer. Each test is expected to fail. No fix was built: the table says what was considered.

| symptom | cause | why it is open | test |
| --- | --- | --- | --- |
| A recovery publishes a decided correction whose copies are lost, and cannot be downloaded. | The epoch's first record publishes each decision. | [No rule avoids that](recovery-publishes-unplaced-chunks.md#what-remains-and-why). | `TestRecoveryPublishesNoCorrectionWithoutAHolder` |
| A base from the start of an archive outage is refused after a recovery. | The archive has the decision and not the publication, which is repeated with a later stamp. | [Otherwise that outage would end all leases](recovery-renumbers-a-publication.md). | `TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage` |
| In an outage of the archive, a reboot of most workers or their replacement ends all leases. | A vote ends with the boot, and a leader needs half of the archived roster. | [Old disks make both unsafe](archive-outage-ends-leases.md#what-remains-and-why). | `TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage` |
| If most workers stop as an outage of the archive begins, and stay away for ten heartbeat intervals, all leases end. | They left before any had an extended lease, and their short ones have ended. | [A rewind after a publication without them looks the same](archive-outage-ends-leases.md#what-remains-and-why). | `TestLeasesOutlastALongStopOfAllWorkersTogetherWithTheArchive` |
| If half of the workers stop at once, a change waits for up to ten heartbeat intervals, although they hold none of it. | A publication waits until enough of the committee has its record, or has no lease. | Until those leases end, the silent workers' votes could prove a rewound leader that lacks the change. | `TestPublicationWaitsForNoSilentHalfOfTheWorkers` |
