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
