# The dashboard and the alerts hid faults

**Found by** an independent tester (a model), in a browser and under Prometheus.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| In an outage of the archive, the overview was one error line. | Any failed call failed the page, and lists wait for the archive. | The page needs only the status. Each other call has 3 s, and its failure replaces its section. | `TestOverviewShowsTheStatusIfOtherCallsFail` |
| Only the overview had warnings. That of the archive named no store and no remedy, and full disks had none. | They were part of its template. | The layout has them. | `TestEveryPageNamesAFailingArchiveAndFullDisks`, `TestBrowserShowsEachFaultOfAnS3Archive` |
| After a change of leader, the archive's warning vanished, and its lag started again. | Both were in the leader's memory. | The lag is at least the age of the oldest unarchived record. | `TestNewLeaderKeepsTheArchivesLagAndProblem` |
| A new leader showed "Below floor 0", and then parts of the true count. | The count grows as its planner reviews the chunks. | `status` says that it is still counting. | `TestNewLeaderGivesTheTrueCountBelowTheFloorOrNone`, `TestOverviewShowsNoCountThatANewLeaderHasYetToComplete` |
| A drained worker was "draining", and a revoked one "dead". | The dashboard lacked both conditions. | It has them. | `TestWorkersAreShownAsDrainedOrRevoked`, `TestNodeListMarksARevokedWorker` |
| `ChunkschedQueriesFailing` stayed inactive while every query timed out at its client. | It lacked `client_closed`, which also counts followers and readers that stop early, and two other codes. | A counter of requests that were abandoned before their first byte. | `TestQueryThatItsClientAbandonsIsCounted`, `deploy/alerts_test.yml` |

The simulator's report now says that its plot of the fill has only listed replicas, and its table all bytes on disk. A plot's second line is dashed, so that it hides no equal one.
