# The control path of a correction

**Problem.** With patches, the transfer no longer hides the scheduler's timers: a 1 s cycle before the assignment, a 100 ms batch of reports, a forwarding call that waited for the previous one, another cycle before publication, and a round trip for the presigned URL.

**Roofline.** Sites A, B and C are 90 (A-B), 180 (A-C) and 220 ms apart, and the leader is at A. The submission commits in 90 ms. The assignment commits in 90 ms and reaches C 90 ms later, the report returns in 90 ms, and the publication takes another 180 ms: 540 ms. Raft tells a follower of a commit only after that follower's acknowledgement, which adds 90 ms twice: 720 ms.

**Measured** with `BenchmarkThreeSites`, leader at A, 20 or 30 changes each, on a busy machine. Milliseconds from submission to the last gateway, p50 / max:

| build | nodes use the nearest scheduler | the farthest |
| --- | --- | --- |
| all three changes | 877 / 1,030 | 1,197 / 1,288 |
| without extra cycles | 1,778 / 2,353 | 2,069 / 2,522 |
| without immediate forwarding | 952 / 1,130 | 1,321 / 1,718 |
| without overlapping forwarding calls | 847 / 1,162 | 1,429 / 1,759 |
| none of them | 1,807 / 2,376 | 1,951 / 2,503 |

URLs in the assignment save one round trip to the scheduler, up to 220 ms; that was not measured alone. The object's size is checked during the build.

A confirmation starts a cycle only if it completes the floor. An earlier one would cost a commit, and that cycle could still be in flight when the last report arrives. Ordinary repairs wait for the periodic cycle: at about four confirmations a second they would multiply the deltas to every gateway.

**Not built: preferring a near scheduler.** It gains about 0.3 s, and the worst attachment meets 2 s without it: 1,490 / 1,590 ms in 8 changes with the leader at C. Choosing at connection time only would collect all nodes on the central scheduler after one rolling restart. Returning to the nearest needs periodic probes, and keeps sending nodes to a scheduler that accepts connections but is cut off from the leader.

**Left.** Raft has one request in flight to each follower, so a barrier can delay a cycle by a round trip. That is the likely cause of the difference between p50 and max.

**Cost.** `soak.yaml` for 60 s on seven idle cores, three runs alternating with b376605. The difference includes the larger snapshot, the new planner and the removal of the GC tuner.

| | b376605 | now |
| --- | --- | --- |
| cycles | 216-223 | 495-508 |
| leader cores | 0.23-0.24 | 0.28-0.30 |
| commit to last gateway, p99 | 17-21 ms | 16-18 ms |
| gateway cold start | 0.15-0.46 s | 0.25-0.28 s |
| all gateways restart | 1.3-2.8 s | 3.1-3.2 s |
| gateway memory at the end | 81-88 MB | 116-127 MB |
