# Schedulers that half fail

## A disk that hangs or fails

With `fsync` delayed by strace, the leader kept its role for over 80 s: hashicorp/raft sends heartbeats from goroutines that never touch the disk.

| option | outcome |
| --- | --- |
| Exit after a timeout | Not built. A thread in an uninterruptible call keeps the process and its lock, nothing names the cause, and three slow disks stop the cluster. |
| A fixed timeout | Not built. It also stops three equally slow disks. |
| A timeout relative to the peers | Chosen: 3 s, or 4 times the slower peer's latency, up to 30 s. |

A failed operation is repeated, so an error is a hang, and one rule covers both. That also keeps errors from Raft, which panics when it cannot store a term. An idle disk gets one probe write a second.

A correction is now served 3.8 to 3.9 s after the leader's disk fails (hang, EIO, ENOSPC), and 3.1 s after a follower's hangs, whose workers wait until it releases them.

Slow disks had a second fault. A vote takes six fsyncs, so with 250 ms each and a 250 ms election timeout, no leader was elected before the client gave up after 16 s. With an election timeout of eight writes, the same test passes. With 1.7 s for each fsync on all three, the leader stays and no disk is failed, but commands exceed the client's timeouts.

## A restart while one scheduler is lost

The mark holds the term and the last position. It needs no vote, because every start abstains in its stored term.

A mark alone is unsafe: if a name moves to another machine and back, the first machine's disk and mark agree, and both are old. The model finds two leaders in one term after 19,000 states. So each recovery has a random incarnation, which both peers record in their own marks, and one of them must confirm it. A record on the peer's disk could be old itself.

| way to vouch | outcome |
| --- | --- |
| A flag | It stays in a settings file. The model finds two leaders. |
| An API call | A recovering scheduler knows no revocations. |
| A file with the ID of the waiting process | Chosen. It needs no restart, and a copy is void. |

Marks multiply the model's states: three restarts with two disk faults have 0.7 million without them, and did not finish in a minute with them. So the former large configurations run without marks, and five new ones with marks skip the bootstrap (41 million states, 4 minutes on 4 cores).

One of those first reported a deadlock of a pair. The model creates a mark as soon as a log passes its own vote gate, and a new leader then truncated that log. The implementation waits for a committed entry beyond every reported log. The model keeps the early mark for the safety checks, and demands progress only of pairs that can be ready.

## A damaged log

Wrong guess: `recover` around `bbolt.Open`, after reading every key, would suffice. Bolt rebuilds its freelist in another goroutine, and trusts each page's overflow count; the test with flipped header bits did not end within 40 s. `verify.go` now checks the page tree first. A flipped element count can leave a valid prefix of the log, which the mark exposes as an old disk.

## Distant schedulers

Raft waits for each heartbeat's response, so at 220 ms round trips the gaps reach the 250 ms lease. `TestLeaderIsStableAtIntercontinentalRoundTrips` failed 5 of 10 runs. A longer timeout would slow every failover. With up to four heartbeats in flight, it failed 0 of 10.

## The model, corrected

The model now creates a mark only once the node holds committed entries up to every reported position, and checks every pair for deadlock again. States that differ only in incarnation numbers are merged. So the small models include the bootstrap, and the rule with marks is checked with three restarts and one disk fault (7.8 million states), and with four terms (13.8 million). Three restarts with two disk faults exhausted 16 GB before the merging, and did not finish in 200 s after it. That model and five large ones still run without marks, and eight large ones without the bootstrap.

## The model, reduced

States that differ only in unused votes or answers are merged, a peer that knows no usable incarnation learns the current one at once, and a state is skipped if it is known with more remaining faults. Each omitted part of the rule still gives its counterexample. Every model of the whole rule now includes the bootstrap. Three restarts with two disk faults have 3.9 million states with marks, and run in CI; the package takes 45 s of CPU time. Fourteen large models pass with marks, the largest with 229 million states. The fifteenth (two terms, two entries, three restarts, two disk faults) found no violation with marks in 27 minutes and 32 GB, but did not finish, so it still runs without them.
