# Accounting

Nobody could tell what a volunteer had contributed. The figures must not come from the worker, must survive failovers in bounded space, and must be cheap with 20,000 workers and 1,000 gateways.

Only the chosen designs were built. The numbers of the others are calculated.

## Uptime and stored bytes

The state machine already has a committed clock, and each worker's condition and listed bytes. So these two figures need no message: every scheduler derives them in `Apply`.

| option | cost with 20,000 workers |
| --- | --- |
| add to every worker at each barrier | 20,000 rows every 2 s on each scheduler, also in the simulator |
| **add when a command touches the worker** | one multiplication for each touch. Chosen |

The checkpoint stores the counters with the time of their last update, and not their values at the checkpoint. A mutation that precedes its touch can then only make a figure inexact, and never make two schedulers differ.
Only listed replicas count. A worker can create retired records by reporting files, and so could claim credit with them.

## Served bytes

| option | fault |
| --- | --- |
| add them to the gateways' reports | Reports may be lost, and the leader's memory ends at a failover. |
| commit each gateway's batch | 32,000 entries a second in the log, about 200 kB/s. |
| **the leader sums batches, and commits the sum** | One commit of about 140 kB every 10 s. Chosen. |

A gateway repeats a batch until it is committed. The state keeps the last sequence of each gateway process, and refuses a whole sum if one of its batches was counted, which happens only around a failover.
A gateway pauses 1/32 s for each worker in its batch, so the leader gets about 32 entries a second from each gateway, whatever the fleet's size. The price is that a crashed gateway loses its counts since the last batch: at most 63 s with 2,000 workers, and 10 minutes from 19,200 on.
With 133 reads/s over 2,000 workers, a gateway sends 37 entries a second in virtual time (`TestServedBytesOf2000WorkersAreReportedAboutEachMinute`). A pause of 1/128 s would lose at most 16 s, for 112 entries a second, or nearly one for each read.
That was not taken: with 300 gateways, a crash now loses 2.4 millionths of a day's served bytes. It is an undercount, spread over all workers. Writing the counts to the gateway's disk would not help those that have none.

The read path gains one locked map update at the end of each transfer: 96 to 169 ns on one core with 20,000 workers (three runs on a loaded machine). In one CPU profile of `BenchmarkProxy` with reads of 4 KiB, it took 0.08 s of the 20.6 s in the gateway's handler. Old and new were not timed alternately.

## Storage

Usage cannot be recomputed, so closed hours are catalog records, which the archive and backups have. `Apply` derives these records, so they are not in the Raft log.
The open hour stays in the placement, because an archive write every few seconds for all workers would exceed the rest of the catalog's traffic. From command version 5 on, it is [closed early](bugs/recovery-loses-usage.md).

Hours are merged into days after one to two days, days into months after 31 to 62 days, and months into one sum after a year. Nothing is deleted by age, so a wrong clock costs only resolution.
Churn creates about 100 names an hour. Above 100,000 accounts, the oldest are merged into their operator's.

`BenchmarkUsage`, with 20,000 workers and a year of served bytes; three runs on a loaded machine:

| operation | time |
| --- | --- |
| apply one sum of served bytes | 0.4 to 0.7 ms |
| end an hour, over 20 barriers | 134 to 192 ms in all |
| a query of all workers | 180 to 182 ms, of which 3.5 to 6.8 ms under the state's lock |

An account had 720 to 820 bytes there. With all three figures, the test of the periods bounds it at 2,000.

## A mistake

The first version ended an hour at a barrier, by the command's wall clock, but only cycles and API calls had one. The unit tests set it themselves, and passed. A run of real processes across a full hour showed it: after the loss of all scheduler disks, the past hour was gone.
Every command now has the clock, and `TestUsageOfAPastHourSurvivesTheLossOfEverySchedulerDisk` steps the schedulers' clocks. The simulator's tests of chaos, recoveries and failovers also passed once with an hour that ended every 6 s.
