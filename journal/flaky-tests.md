# Flaky tests

## Problem

CI failed once in `TestLostSchedulerIsReplacedAtANewAddressAfterCompaction`: an atomic import of 35 MB ended with "cluster unavailable for 21.1s", under a healthy leader.

## The cause

A large change is committed as 137 log entries, one at a time. The client gave each attempt 3, 6 and then 12 s, whatever its size. The leader finishes an abandoned
attempt, so each retry staged the whole change again beside the earlier ones. Commits of 90 ms are enough to fail. With 100 ms added to each fsync, a 10 MB change failed with the same message.

A slow link had a second fault. The client's probe shares the HTTP/2 connection, so it waited behind the upload, and the scheduler counted as silent. At 1.6 Mbit/s, a request of 2.2 MB was abandoned after 3.3 s of its 11.

| option | outcome |
| --- | --- |
| No timeout while probes are answered | Not built. A stuck handler would hold a small call for minutes. |
| Start the next attempt without cancelling the first | Not built. It doubles the upload on the link that is too slow. |
| Pipeline the entries | Not built. It shortens the call, but delays cycles, and any size still has a disk that is too slow. |
| One more attempt timeout for each 256 KiB | Chosen. |
| A scheduler that sends any byte is not silent | Chosen. Window updates arrive during an upload. |
| A retry shares the commit in progress | Chosen. The log holds a change once, however often the client retries meanwhile. |

The three were not measured apart. Wrong guess: that they were enough. On an oversubscribed machine the test still failed in 4 of 21 runs, now because the
leader was paused for over its lease of 250 ms: the import costs it 3 to 5 s of CPU and 1 GB of allocations. So long attempts no longer use up the 15 s of retries,
the wait for a silent scheduler grows with each 4 MiB, and the test runs before the parallel ones. A change still needs one leader for all its entries.

## Method

The whole suite ran in a loop on virtual machines of 8 cores, under conditions harsher than CI's, and on machines of 2 cores.

Steal means a process on each core that takes that share at the highest priority, in random bursts of 60 to 200 ms on average.

| condition | failed runs at the start | in the last round |
| --- | --- | --- |
| 8 cores; at the start 8 or 16 parallel tests, at the end 32 | 4 of 10 | 0 of 6 |
| 8 cores, a disk of 3,000 IOPS (one of the first four: 1,000) | 4 of 4 | 0 of 12 |
| 8 cores, 50% steal | 4 of 8, after the first fixes | 1 of 8 |
| 2 cores, 11 to 18 minutes a run | 1 of 3 | 0 of 4, and 0 of 23 since the first fixes |
| the packages without clusters of processes, 60 to 70% steal | 5 of 16, after the first fixes | 3 of 31 |

The four tests that failed in the last round were then corrected, but not run again under steal. The chaos test failed in 1 of 24 runs, at 45% steal, which leaves it half of the cores that it needs.
One run with `-race` passed, and so did the property tests with 3,000 cases each.

Seen once each under steal and left: `TestAnswerThatIsReadyAfterTheDeadlineIsSent`, probably by a pause beyond the gateway's 1 s for writing, and a fifth dial in `TestStalledWorkerGetsFewHandshakes`, which now has a reserved port on the guess
that another test dialed it. With `TMPDIR` on the capped disk, the suite failed 3 of 3 runs before the later fixes, and was not run there again.

The real-time tests later returned to an uncapped disk. Their eight packages ran there six times on 20 cores, at load averages of 80 to 350, and the open-loop scenarios once. Three runs and the scenarios passed. One lost its Go build cache. Two failed an election test that failed as often in memory, and was then fixed.
One of those two also had three undiagnosed failures: a Parquet example timed out, `TestMigrationKeepsCopiesBetweenTheStartsOfWorkers` counted a second hash of one object, and `TestMissingObjectOfAVisibleChunkIsReported` got `chunk_unavailable` after its put. The last two then passed 12 of 12 runs on the disk, and 12 of 12 in memory.

## Faults of the product

| symptom | cause | fix |
| --- | --- | --- |
| A gateway that starts just after a restore into empty schedulers is never ready; 3 of 6 audits at 1,000 IOPS | A follower had not applied the restore, and the gateway kept the ID of its empty cluster | A gateway that has not served, and has seen no dataset, forgets the ID. `TestStartingGatewayIsNotBoundToAnEmptyCluster` |
| `leader transfer` is refused with "leadership transfer timeout" | A timeout had a final code | It is retried |
| The Parquet example aborts at exit; 3 of 120 runs on contended cores | `pq.read_table` releases a Python file on one of Arrow's threads | `ParquetFile` without threads: 0 of 120 |
| At the connection limit, an established connection is closed | A refused TLS connection competed again for the slot of one that was being handed to net/http | It is closed at once |
| A stopped worker writes into its directory | The disk probe outlived `Run` | Shutdown waits for it |

Open: a gateway that starts, and becomes ready, between the start of the empty schedulers and the restore must be restarted. Its log says that it belongs to another cluster.

## Faults of the tests

- **One disk.** Hundreds of nodes shared it with the linker, so every test met fsyncs of seconds. At 1,000 IOPS, 13 tests failed in one run. Real-time clusters now keep their files in `/dev/shm`,
  0.8 GB at most. The tests of slow and failed disks inject those faults themselves, and the store's tests keep the disk.
- **Simulations beside real time.** `.ci/run` runs simulations, unit tests and clusters of processes in turn.
- **Ports.** Two tests drew the same port for SeaweedFS, and others closed a port to bind it later. All now use the allocator that locks blocks. That scanned from a random block, so where the
  ephemeral range starts low, most clusters took the first free block, and often that of a stopped cluster.
- **Exact counts of downloads.** A download that is six cycles late gets a replacement: 29 of 48 audits counted too many on a capped disk. The first fix allowed a range, and a review found it weaker. The tests now lengthen the cycle, and count exactly.
- **Short timeouts that were not the subject.** The router's tests failed a read after 200 ms without data, and the scheduler's API tests met elections. Their heartbeat intervals are longer.
- **The disk probe counted as a download.** The audit's migration failed once with "1 copies were downloaded". It counted every regular file in `chunks/` and `partial/`, and a worker moves its file `probe` through both after any failed
  file operation. That takes microseconds, unless the worker is descheduled. With a sleep of 100 ms after each move, 2 of 2 runs failed with that message, and none after `workerfiles` omitted this one name.
  Wrong guess: that the import overtook the registration that starts the migration. The test waits for the worker's readiness, and delaying each worker's start by up to 5 s changed nothing.
- **Missing waits**, for a compaction, a worker's start, and a transfer that an election interrupts.
- **Priorities.** The bench ran workers at nice 10, so other tests starved them. Wrong guess: the gateway's admission. Beside busy loops, the slowest query took 2.0 to 6.9 s, and 0.6 to 0.8 s at the normal priority.
- **Two retries were added and removed again.** With 250 ms for each fsync an election takes 6 s, and under steal a second one exceeded the client's 15 s. That test repeated the command once, and the test of wrong S3 credentials repeated its upload, because nothing repeats a transfer that an election interrupts. Both made a fault test easier. The two causes remain. CI runs the chaos test on the disk again.
