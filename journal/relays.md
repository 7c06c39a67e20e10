# Relays and detours

## Problem

A worker had to accept connections from every node, which excludes most home machines. And a gateway that could not reach a worker had two remedies, both indirect. A quorum of gateways made the worker dead, and the planner added extra replicas within a site's reach. Both guessed the topology from reports of the few workers that a gateway had tried. Over ten `bug-*` entries patched those guesses, and three issues stayed open.

## Decisions

**The scheduler's probe decides whether a worker needs tunnels.** A worker cannot tell whether others reach it. It advertises a guess, and a failed probe commits a `WorkerRoute`, which asks for tunnels and then lists them.

- Rejected: computing each worker's relays by a hash, without state. A worker that cannot reach its first choice then cannot be found, and the planner knows nothing.
- Rejected: the relays as part of the worker's spec. Each change would be a new registration, during which its copies count toward no floor.
- Workers report only addresses, and the leader accepts only those that gateways have announced.
- A relayed worker's address in the snapshot is `NAME.invalid:443`. Homes share private addresses, and pools are keyed by address.

**A scheduler is the last forwarder.** Deleting the extra replicas would otherwise have left a cluster without `--relay-listen` with chunks that stay unreadable and a worker that counts toward floors for ever.

| option | why not |
| --- | --- |
| a warning in `status` | reads still fail |
| every gateway relays by default | an upgrade opens a port, and a firewall that blocks it brings the failure back |
| keep a verdict of all gateways | needs the control and dispute probes, which were most of the mechanism |
| forward through schedulers | chosen |

Every gateway in contact reaches a scheduler, and a scheduler reaches every alive worker. So "alive" now implies "readable", with no new port. The cost is query traffic on the control plane's links. It is limited to 16 MB/s for each scheduler, a figure that was chosen and not tuned, and to reads that have no other replica. Gateways of 43b8777 have neither remedy between the schedulers' upgrade and their own.

**Detours belong to reads, not to dials.** A fallback in every dial would send each gateway's probes of each crashed worker through relays, and a pooled detour would hide the link's return. Probes therefore use only the worker's own paths, and a detour has its own pool.

A dropped link gives no error, so a dial that has not connected after 1 s asks a forwarder, and fails if that succeeds. My first version skipped this check for a worker already known as unreachable. One query in about 27,000 then waited for the whole attempt timeout, 15.1 s, because all three of its attempts had started before that was known. Now such a dial fails after 1 s, and the slowest query of 14 runs took 4.4 s: 2 s until TCP gives up on the old connection, 1 s, and the forwarders' stagger.

## The multiplexer

I compared the candidates by their design, and measured only the first.

| library | window | memory |
| --- | --- | --- |
| libp2p/go-yamux v5.1.0 (chosen) | grows with the round trip | a hook for one budget over all sessions |
| hashicorp/yamux, xtaci/smux, x/net/http2 | fixed: too small for a long link, or too large for a thousand idle streams | at best a limit for each session |

It has three pitfalls.

1. A read deadline that expires while it sends a window update loses that update. `stream.Read` applies deadlines only to the wait.
2. `Close` can block, and does not stop the other end's writes. `stream.Close` sends FIN and RST from a goroutine.
3. When it doubles a window, the update omits the bytes that were just consumed. The sender keeps about half of the window, and waits one round trip for each update. `ss` showed the tunnel's send queue empty in mid-transfer. I first expected a deadlock as well, but the credit never falls below the threshold for an update, and a test with four write sizes found none.

Growth stops once half a window lasts four round trips, so the third bounds the throughput at 75 to 88% of the link's. Patching the updates on the wire would need state for each stream, and a fixed window would lose the memory bound. A larger initial window covers the round trip of a home link:

| MB/s, last three of four reads at the relay, on a machine at load 90 to 160 | direct | 256 KiB | 512 KiB | 1 MiB |
| --- | --- | --- | --- | --- |
| 100 Mbit/s, 20 ms | 10.9 to 12.2 | 9.5 to 9.6 | 10.9 to 11.1 | 11.0 to 12.2 |
| 1 Gbit/s, 20 ms | 103 to 112 | 80 to 85 | 76 to 78 | 77 to 86 |
| no delay or limit | 350 to 570 | 188 to 217 | 179 to 202 | 252 to 303 |

The last row is bound by CPU time and scheduling delays: each byte is encrypted twice, and passes two more goroutines at each end. Reading ahead on the session's socket gained nothing, and was removed: relaying 1 GB took 3.7 to 4.1 CPU seconds with it, and 3.8 to 4.1 without, summed over the three nodes. The table was measured with it.

512 KiB was chosen, because a relay's budget then holds 2,400 connections. With 1 MiB it holds 1,400.

The outer TLS stays although the inner one is end to end. Without it, anybody on the path could open streams in a member's session.

## Planner and reads

A replica pays a site's price if it would put all replicas behind one relay. A price for any two was rejected: with two relays and half of the fleet behind them, that half could not be filled. In the planner's test, 6 of 20 chunks were behind one pair of relays without the price, and none with it.

A relayed replica has 1% of a direct one's weight, not a lower tier. So a hot chunk's relayed replicas take reads once the direct ones queue, and a relayed replica at the gateway's site still precedes a remote one.

Direct reads cost the same as before: 12,000 reads of `BenchmarkProxy` took 6.816 billion instructions under callgrind before and after, in two runs each.

## Simulation

`scenarios/extra/fathom-nat.yaml`, against the same file without `behind_nat`. A tenth of the 300 relays crashes every ten minutes.

| seeds 1 and 2 | direct | half behind NAT |
| --- | --- | --- |
| correction p50 | 1.708, 1.704 s | 1.709, 1.706 s |
| correction p99 | 2.35, 2.24 s | 2.40, 2.24 s |
| whole copies after a correction, p50 | 56.6, 56.0 s | 63.5, 63.0 s |
| repair p50 | 164, 163 s | 166, 166 s |
| query p99 | 94 ms | 167 ms |
| violations, avoidable failures | 0 | 0 |

Both have about 5,200 unavoidable failures of 295,000 sampled queries; the scenario crashes gateways that have queries. Joins are 12% slower, because a part's holder is one more hop away.

The model gives relays unlimited bandwidth, and has no detours. Its load on workers ignores the preference for direct replicas.

## Not done

- A paused relay delays the reads that have no other path by 8 s, until a ping times out.
- An upload to a peer counts toward the budget when it enters the tunnel, not when it is acknowledged.
- The memory budget counts windows. It omits each session's queue of up to 64 frames, and the overhead of very short frames.
