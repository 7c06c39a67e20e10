# Why a thousand workers saturated 32 cores with six of them idle

## Problem

`fleet-1000-peak` failed 10% of its queries, at about 54,000 queries/s and with six cores idle. `fleet-1000` had a p99 of 316 ms. v0.2.0 had been recorded at 2.4 ms.

I looked for a lock or a single goroutine, and for the admission limit. Both guesses were wrong.

## Evidence

All runs had 32 cores to themselves, unless a line says otherwise.

- **Threads waited while cores were idle.** With 4.6 cores idle, `schedstat` showed 39 worker threads and 18 gateway threads waiting for a core. The gateways, with two processors each, ran for 7.3 cores. Every core was equally idle.
- **The kernel put them there.** One second of `sched_wakeup` and `sched_switch`, for a quarter of the fleet on eight cores of a busy VM during its initial downloads: 25,000 of 69,000 wake-ups went to a busy core while another was idle, and under 200 threads were moved afterwards. A further 1.9 cores were idle with a thread already queued, which is the time that a virtual core takes to wake. This kernel has a setting `sched_vcpu_pack`, so another one may differ. I did not vary it.
- **v0.2.0 suffers too.** On the same machine it had a p99 of 45 ms, and at 60,000 queries/s a median of 1.1 s. But it left only one core idle then, and a ring of 960 processes that pass tokens left one or two. I attribute the difference to this build's many short sleeps, without having isolated it.
- **Those come from Go's monitor thread**, which every [ordinary file read](cached-reads.md) wakes. It took 7.3% of the machine, against 1.4% in v0.2.0. The unsafe raw read saved 1.2 to 2.4 cores and 90,000 context switches each second.
- **Admission is not the cause.** At 40,000 queries/s, at most 0.4% of the queries waited 5 ms for a slot, and 1 to 7% waited that long for a worker. A floor of 128 slots changed nothing beyond the noise.
- **Corrections set the p99.** Without them, 0.4% of the queries took over 10 ms; with them, 30%.

My reading: a gateway wakes 2,500 workers each second, many of them on its own core, and then waits behind them. No deployment has that problem, because its nodes have machines of their own.

## Options

Settings were switched on the running processes, in phases of 6 to 8 s with all faults. A cell is the share of queries over 10 ms, and the median in ms. Phases of equal settings differed by a factor of two, and each row is from one or two phases.

| workers | 40,000 queries/s | 52,000 | 60,000 |
| --- | --- | --- | --- |
| unchanged | 30%; 3.2 | saturated at 46,000 | |
| one processor | | saturated at 49,000 | |
| and the raw read | | 61%; 20 | |
| one processor, niceness 10, `SCHED_BATCH` | | 81%; 81 | |
| one processor, `SCHED_IDLE` | | 76%; 45 | |
| one processor, each bound to one of all 32 cores | 7.6%; 1.3 | | 63%; 18 |
| one processor, on 14 or 16 cores that no other node uses | 12%; 1.6 | | 32%; 4.0 |
| and each bound to one of 16 | 16%; 1.6 | 28%; 4.5 | 48%; 7.7 |
| or to one of 14 | 5.9%; 1.1 | | 29%; 4.5 |
| and the raw read | 8.2%; 1.1 | | 20%; 3.1 |
| **one of 14, and `SCHED_BATCH`** | 3.9%; 0.9 | | 12%; 2.4 |

The 52,000 column started several phases with the previous one's backlog. With the last row's settings and two cores withheld by the host, 60,000 queries/s gave 75% and 23 ms, and no backlog.

`bench` now applies the last row from 16 workers for each core on. Binding also cut the workers' CPU time, from 12.7 to between 8.3 and 9.7 cores. The share of 44% is that of short queries: a large fleet that mostly downloads loses the other cores.

This changes the measurement, not the nodes. Their only change is that a worker's three periodic checks now start together and keep their phase; its gain was not measured alone.

## What stops the p99

A correction starts 76 downloads at one instant. Each takes about 3 ms of CPU time, so 14 cores with five to spare are full for about 50 ms, 1.4 times a second. That is 7% of the time, and the target allows 1%.

| not built | why |
| --- | --- |
| a random phase for each part, as [repairs](fleet-tail.md) have | It adds a cycle to every correction, for a burst that separate machines do not have. |
| a block cache in the worker | It would avoid the monitor thread here, and hardly at a volunteer's terabyte. |
| timer slack for the monitor thread | It delays the takeover of a processor from a read that waits for the disk. |
| no tree file for a tiny part | It saves one of three files, but only parts of kilobytes gain. |

## Which queries of the peak fail

`bench` ran `fleet-1000-peak`, cut to 100 s with all faults, and the same with 100,000 queries/s. The builds alternated on 32 cores that ran nothing else. The last column is the time for which the host withheld cores during a pair of runs of about 440 s.

| build | failed of 7.2 million | failed of 12.3 million, at 100,000/s | withheld, core-seconds |
| --- | --- | --- | --- |
| v0.4.0 | 0; 373,754; 0 | 5.4; 3.2; 3.4 million | 1,006; 1,366; 774 |
| 1d386a90 | 3,000,807; 514,901; 160 | 6.5; 4.4; 3.2 million | 2,872; 1,321; 485 |

In all twelve histories, every failure is an `unsent` record: `bench` keeps at most 256 short queries in flight at each gateway, and drops one that waits too long for a connection. No gateway failed, refused or timed out a query that it had received, and no answer was wrong. A gateway's queue cannot keep growing under that limit, so its early refusal does not apply; the open-loop runs test that.

The cause is thus a lack of CPU time on one machine. The worst run is the one in which the host withheld most. The newer build failed more in all three pairs at the peak, and three pairs with such noise cannot tell whether it needs more CPU time.
