# Progress while the leader fails every second

Seeds 7378, 8068 and 8560 of `TestProgressDuringFaults` took 33 to 40 s for one repair or correction; the limit is 30 s.
The guess was that each new leader forgets the workers' penalties. A trace of every step showed that, and two more causes.

1. **Penalties were lost.** A worker with a full disk or 1% of its speed stays empty and idle, so each of about 200 leaders chose it first.
   Periodic barriers now carry the penalties, as they carry silence.
2. **A new leader cancelled replacements.** It did not know that one of four downloads was a straggler, and cancelled the one with the
   least reported progress: before any report, an arbitrary one. Inherited downloads no longer displace one another.
3. **One chunk followed the joiners.** Seed 8068 did not change with 1 and 2. Repairs of one step were served by version ID, so the lowest ID
   always got the newest worker, and soon had its replicas on the three newest. The scenario crashes a downloading worker, mostly the newest, every 6 s,
   and a repair took 6 s. The chunk was below its floor through five successful repairs. Ties are now in pseudorandom order.
   That makes such a chain unlikely, not impossible.

The 182 seeds from 6000 to 8999 with a leader fault at least every 1.2 s; seconds, for the slowest operation of each run:

| | 7378 | 8068 | 8560 | changes: p50; p90; max | repairs: p90; max |
| --- | --- | --- | --- | --- | --- |
| before | 32.8 | 34.1 | 40.4 | 3.8; 7.5; 40.4 | 11.8; 34.1 |
| 1 and 2 (not measured apart) | 11.8 | 34.1 | 11.0 | 3.5; 6.2; 20.6 | 11.8; 34.1 |
| 1 to 3 | 11.7 | 16.3 | 10.9 | 3.8; 6.6; 23.4 | 10.6; 25.9 |

`TestDownloadAtALackingSiteContinuesAfterASpareHasOvertakenIt` assumed the site of the spare, which followed from the old order. It now reads that site from the assignment.
