# Consensus library, store and timeouts

hashicorp/raft v1.7.2 with raft-boltdb. Real-time figures are from three nodes in one process, over mutual TLS on loopback, on a shared
32-core AMD EPYC VM that was busy with other work: `go test ./internal/consensus -run '^$' -bench .`

## Followers apply late

Raft sends the commit index with the next entry, or after `CommitTimeout`. Workers and gateways on a follower see that delay.
Three alternating runs, 1 KiB commands, load average about 90:

| option | follower delay p50 | p99 | idle CPU of all three nodes |
| --- | --- | --- | --- |
| `CommitTimeout` 50 ms (default) | 84 to 92 ms | 93 to 99 ms | 4.9 to 9.0% of a core |
| `CommitTimeout` 5 ms | 10.1 to 10.2 ms | 16 to 20 ms | 15 to 22% |
| commit notice (chosen) | 0.7 to 0.8 ms | 6.0 to 7.8 ms | 5.6 to 7.3% |

A commit notice is an empty AppendEntries that the transport sends after the follower's last acknowledged entry. A barrier after each
command would do the same at twice the disk writes; I did not measure it. On the quieter machine the notice gave 0.4 to 0.5 ms (p99 1.4 ms),
a commit took 3.1 to 4.5 ms (p99 6.3 ms), and concurrent commands reached 14,000 to 20,700 a second.

Pipelining is off, so that every request passes through one method. A command that arrives during a round trip waits for it to end.

## Failover

A follower checks for silence every one to two timeouts, and both followers must have noticed, so failover takes up to three timeouts plus the election.

| election timeout | failovers | p50 | max |
| --- | --- | --- | --- |
| 300 ms | 100 | 577 ms | 929 ms |
| 250 ms = `heartbeat_interval` / 8 (chosen) | 50 | 527 ms | 697 ms |

300 ms leaves no margin below 1 s. With 250 ms, and 8 busy loops on the same 2 cores, 60 s and 2,284 commits saw no election. 250 ms is also the
lower bound, because round trips and scheduling delays do not shrink with a scenario's settings. A restarted node is ready in 67 ms (max 118 ms).

At an 80 ms round trip (virtual time, 300 failovers), 14 new leaders lost leadership again within 2 s. A connection takes three round trips, and a
follower had none to its fellow follower. With three connections opened in advance: 0 of 300. I expected that to shorten failover too, and it did
not: p50 822 ms before and 828 ms after, p99 2.0 s in both.

## Backoff

Each replication error doubles Raft's backoff, up to 10 s. The transport hides the errors and retries every 42 ms while the node leads.
A follower that was down for 40 s is ready within two retries.

## Library behavior that the package corrects

Found by reading the source. The first five have tests that fail without the correction.

| behavior | consequence | correction |
| --- | --- | --- |
| `raft.Restore` changes the leader's state before it replicates | a deposed leader keeps the restored state, and diverges for good | the backup travels through the log in 256 KiB entries, and one entry activates it |
| after InstallSnapshot, old entries up to the snapshot stay | a deposed leader's entries could be replicated later; the gap breaks log verification | delete them unless the log leads to the snapshot |
| a divergent log reaches the installed snapshot's index | the follower rejects the next request and gets the snapshot forever | treat the snapshot as the match |
| a follower commits up to its own last entry | it applies entries that the request did not match | lower the request's commit index |
| a delayed InstallSnapshot is installed | the state goes backward | acknowledge it without installing |
| heartbeats change the term outside the main goroutine | a deposed leader could append with the new term | only heartbeats that change nothing take that path |
| futures never complete if shutdown falls between commit and apply | a goroutine leak | the applier completes the package's own futures |

`MonotonicLogStore` looked like the fix for the second row, but Raft keeps its cached last index after deleting the log, which leads to the third.

## Store

- Bolt does not checksum data pages, so each command carries a CRC-32C, and Open verifies the whole log.
- Raft compacts by entry count alone: 8,192 entries of 512 KiB are 4 GiB, plus 10,240 trailing ones. The package compacts after 8,192 entries or
  32 MiB (the snapshot's size, if larger), and keeps a quarter of that. The Bolt file stays at its high-water mark, which a restore raises by the backup's size.

## Tests

The tests run real nodes with real files in `testing/synctest` bubbles, so timeouts cost nothing and machine load changes no result. Under `-race`, Go 1.26.8 crashed
in about half of the runs while the test network created timers of zero duration: such a timer fires on the calling thread with a race context that the whole bubble shares.
