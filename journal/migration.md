# Migration by adoption

Problem: `--adopt` had run only against mocks. `e2e/migration_test.go` now imports a manifest, starts workers one after another,
and counts the origin's requests. All figures are single runs on a 32-core virtual machine at a load average near 600.

## What the real runs found

| fault | symptom | fix |
| --- | --- | --- |
| The planner starts a change only while its demand queue has fewer than 2,048 versions, and `pause downloads` stops that queue from draining | 2,187 of 3,000 chunks became visible, then none | While downloads are paused and the queue is full, a change starts if a worker holds any of its chunks |
| A review passed over a lagging worker's copy, and nothing reviewed it again | 97,800 of 200,000 chunks became visible after one worker had lost its stream for a few seconds | The end of the lag reviews that worker's versions, if a copy was passed over |
| Each adoption visited every file of the same size | Found by reading, not measured: 50,000 x 50,000 visits on each worker | An index by hash |

Wrong guess: that the scaled-down test was enough once it passed. Only the full size made a worker lag.

Not chosen: starting every change during a pause. That reserves the whole backlog's disk space, and a started change cannot be superseded.

## Why the first guide had three pauses

40 objects, 38 of them held three times, on four workers that start more than one retention apart:

| paused, besides rebalancing | origin requests for held objects |
| --- | --- |
| nothing | 28 |
| downloads | 19, because copies that waited for a third operator were unlinked, and a worker offers a file once |
| downloads and deletions | 0 |

Every answer was right in all three. The scheduler cannot know that more workers will come, so the operator has to say so.

## A migration mode in place of the pauses

Nothing enforced the pauses, and `pause downloads` also stopped repairs and corrections. The setting `migrating` replaces them. The registration of the
first worker with `--adopt` sets it in the same commit, so no download can come first.

| option | why not |
| --- | --- |
| Refuse `--adopt` unless the switches are on | The plain journey would fail, and repairs would still stop |
| End after a quiet period, or once nothing is pending | Volunteers start over days, and a second manifest may follow. Any timer turns a late worker into downloads |
| Start on any worker with `--adopt` | One volunteer, or the recovery of one disk, would pause a cluster in use |
| Start an import's change only once all its copies are offered | The offered copies of an incomplete change stay retired, and are dropped the moment that the migration ends |

The cost is one command at the end. If it is forgotten, deletions stay paused, which `status` shows and `ChunkschedPaused` reports.

An import's change now starts with its first offered copy and reserves nothing. Outside a migration, the start condition was
`footprint <= spare + held`, and `spare` is negative on a fleet above 97%, so even a fully held change waited. It is now `max(spare, 0)`.

For `status`, "the worker has hashed its files" was not enough: if the import comes second, the next lookup can be 16 heartbeats away.
A worker therefore reports the version ID up to which it has searched.

## Full size

With the pauses:

200,000 objects of one row, 199,990 of them held three times on 12 workers, default settings, on tmpfs:

| step | finished after |
| --- | --- |
| import | 8 s |
| last worker ready, 599,970 files linked | 186 s |
| adopted chunks visible | 237 s |
| downloads resumed, every chunk visible | 263 s |

The origin got no request for a held object, and 30 for the three replicas of the other ten. No copy was deleted, and the originals were unchanged.
A cycle records at most 6,000 reported copies, and each copy is reported twice, so 600,000 copies take at least 200 cycles.

With the migration mode and no pause, on 8 shared cores at a load average near 100: adoption finished after 230 s, and every chunk was visible after 282 s.
The origin again got no request for a held object, and 30 for the others.
