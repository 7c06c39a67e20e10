# A gateway keeps turning stale under a short grace_window

- **Found by:** an independent reviewer (a model), who restored the simulator's former check of leases. Seeds 20577, 20681 and 25869 of `TestRandomClusters` fail it, and pass on 43b8777.
- **Symptom:** Without any fault, with a `grace_window` of 1.2 s and round trips of up to 400 ms, a gateway is stale part of the time.
- **Cause:** A renewal takes four round trips, one of them [a listing of the archive](../witness-committee.md). It also waited for the listing in flight, and for the next periodic report. The check had been changed to allow for that.
- **Fix:** Partial. While a lease is about to end, listings overlap, and a gateway that is being acknowledged reports up to four times per heartbeat interval. The three seeds need both.
- **Cost:** Up to four further listings per heartbeat interval while gateways start or lack a lease.
- **Open:** The listing must begin after the report, or a rewound leader could renew a lease. Running it beside the barrier's commit needs a message from the leader to the followers outside the log, which was not built.
- **Tests:** The seeds are in `TestSeedsThatFoundFaults`. `TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork` is expected to fail. It runs five seeds: with its first alone, only 10 of 43,500 samples were stale, and with each of the others 2,000 to 4,500.

The age of the lease in that test's scenario, in seconds, as median and 99th percentile. The runs form two groups:

| variant | faster runs | slower runs |
| --- | --- | --- |
| before | 1.04, 1.41 | 1.28, 1.67 |
| overlapping listings | 0.91, 1.17 | 1.13, 1.42 |
| and faster reports | 0.85, 1.06 | 1.07, 1.33 |
| no listing, which is unsafe | 0.64, 0.90 | 0.85, 1.10 |

Even without a listing, the maximum of the slower runs is 1.23 s, above the window.

## Slow disks

On a loaded machine, histories had `stale_snapshot` without a fault. To find what a renewal waits for, strace delayed each fsync of some roles in a cluster with the histories' settings (a lease of 4 s), while a chunk was put every 0.7 s. Each row is one run of 18 s.

| delayed roles | delay | stale queries |
| --- | --- | --- |
| origin; workers and gateways; all three | 3 s | none |
| schedulers | 150 ms; 200 ms; 300 ms | 4%; 11%; 33% |
| schedulers and origin | 150 ms; 300 ms | 12%; 55% |

So it waits only for the schedulers' disks, because an acknowledgement is a committed barrier. A commit takes up to eight fsyncs. At 200 ms, gateways also saw no barrier for three heartbeat intervals, changed schedulers, and so lost the acknowledgements in flight. A slow origin adds a commit, since a barrier carries the committee's challenge.

Safety needs a quorum's confirmation of the leader, but no write. Neither Raft's `VerifyLeader` nor a follower's application of a commit avoids the disk, because both run behind the log's writes. A renewal without fsync therefore needs its own confirmation, a message to the followers, and a challenge outside the log. That was not built: an error in it would serve replaced rows, and the default lease outlasts a stall of ten minutes.
