# How the benchmark observes and judges a run

## Verifying every answer

The problem: an answer must be compared with the version that its snapshot shows, but a gateway can serve a snapshot before
the benchmark has seen it, and a version before the publisher has its acknowledgement.

| option | result |
| --- | --- |
| The client waits for the snapshot, then compares | Not built: the wait would add to the latency or hold bodies in memory, and `check` could not repeat the decision. |
| A hash of each body in the history | Not built: `check` would need the generator, and a hash of a partial body shows nothing. |
| Each row names its object; the client compares bytes, the checker decides on objects | Chosen. Generating a 4 KiB answer takes 2.7 µs, and its record is six numbers. |

## Time bounds

The observer sees a commit late, so "deleted less than W after I saw the retirement" would accuse a correct worker whenever
the machine is busy. A fixed tolerance is either too small under load or hides real faults. Each snapshot event carries a
proven lower bound instead: the send time of the observer's latest report that a barrier acknowledged with an older number.
The cost is that a deletion up to about two heartbeat intervals early goes unseen; the simulator checks the exact time.

## The load generator

The first version used `http.Transport`, with one goroutine and one context for each query, and let the transport queue what
exceeded 512 connections. I guessed that the 10 s timeout would bound the backlog at 400,000 goroutines. It did not. With
fleet-1000.yaml on a machine whose cores were mostly taken, the process reached 9 GB after 35 s of load and 19 GB after 70 s,
fell to under 10,000 finished queries/s, did not act on an interrupt, and was killed by the kernel at 106 GB. I took no
profile; the likely cause is that collecting so many stacks starved the goroutines that should have timed out.

The second version had at most 256 senders for each gateway, each with its own connection, and a backlog of plain values. Memory
grew only with the recorded failures, but an overload still fed itself: queries were sent just before their timeout, and each
timeout cost a connection. Of the last 300,000 failures, 124,000 were timeouts while dialing.

The third version fails a query that has waited half of its timeout, and records such failures as counts. Under a similar
overload the process stayed at 1.6 GB, and used 1.9 cores.

## Faults

- Targets of one event were first handled in turn. On a busy machine, the first of three crashed holders of a chunk had
  restarted before the third was killed, so they are now handled concurrently.
- A delay that starts at once, and exceeds three heartbeats, would make the node drop its stream, and then fail every handshake.
  That is a partition, not lag, so the delay builds up at one second per second.
- A corrupt copy of a cold chunk outlasted chaos.yaml, because the default scrub starts after ten minutes. The benchmark now
  scales the scrub as the simulator does.

## Edits

An edit shares most rows with its base, so a short answer no longer identifies one version. Each row names the object that last wrote it. The client
finds the oldest object with exactly the received rows, and the history lists each edit's keys. The checker then walks from the snapshot's version through its bases, and
accepts that object only if no edit in between touches the range. An answer still takes six numbers. A revert is an edit without keys.

## Transfers between peers

Peers became the default source, and they dial the same port as gateways.

| option | result |
| --- | --- |
| Growth of the receiver's files, as before | Misses the sender's budget and aborted transfers, and cannot tell a download from a patch's output. Kept as a second check, without the files that the worker could build locally. |
| A proxy on every worker's port | Not built: two descriptors for each pair of a worker and a gateway, which is what exhausted the limit of 20,000, and a hop for every query. |
| The kernel's socket counters | Not built: sampled, and they include TLS and headers, which the budget does not. |
| `HTTPS_PROXY` | Go exempts loopback addresses. |
| `worker --download-proxy`, with TLS terminated in the benchmark | Chosen. It gives both parties, the version and the exact body bytes, and queries do not pass through it. |

A sender may hold bytes back for its own budget, so its bytes count only in windows that contain both the request and their arrival.

The first run of 960 workers with several ranges in flight ran out of descriptors again, without any proxy: each worker opened 32 connections for ranges of 1.7 kB.
Workers no longer split a low budget, and the origin closes connections above 4,096. With `slow_workers`, the peak was then 11,000 descriptors.

## Which workers get a proxy

A proxy must exist when its worker starts, but targets are drawn from the workers that are live at the event. Each event now has candidates, drawn in advance: its count, plus spares
for every worker that earlier events can remove. A seed therefore selects other targets than it did in b376605. `hottest` and `downloading` cannot be drawn in advance, and get as much of their class as the descriptors allow.

## Forgers

Each forging worker keeps to one kind: with a kind for each request, the first flipped byte would eject it before its refusals were tested.
`scenarios/extra/forgers.yaml` (d4defa7; 18 of 180 workers, twice; 8,000 queries/s, on an overloaded machine) had 799,032 queries and 893 forged answers, at least 65 of each kind, with no wrong or failed query.
A run of half that size had one failure, on a chunk whose three holders all forged.

## P11

A finite history cannot show an unbounded wait, and a long wait behind a full queue is correct. The rule therefore accuses only a wait beside spare means: healthy workers of enough operators, with space even at their
peak use and half of their budget unused. It misses starvation in a fleet that is always busy, and says nothing in a run shorter than its time limit.
