# Replaced and silent schedulers

## Problem

In [separate-machines.md](separate-machines.md), one failover took 5.1 s because a node dialed a destroyed machine, and a publisher waited 3.0 to 3.9 s for a silent scheduler.
Nodes knew only their first addresses, so replacing all three schedulers would have lost the fleet.

## Learning addresses

Each scheduler announces what the three last advertised: on every stream when it changes, and in a response header. The origin's revocation poll now runs even with no name to check.

| rule for accepting an announcement | result |
| --- | --- |
| always | bypasses proxies and NAT routes, and so the partitions of `bench` |
| never with `--schedulers` or `client.yaml` | `dev` always passes the first and `init` always writes the second, so no client would learn; and a token can name proxies too |
| only from an address that it lists | needs no setting, but bypasses one proxy in a list of otherwise direct addresses |
| **that, and an override must first equal an announcement** | chosen. The one case left is a token that itself mixes proxies and direct addresses |

Configured addresses stay as the last resort, because a scheduler may advertise an address that only its peers can reach. They are [probed first](bugs/client-follows-copy-at-former-address.md). `chunksched dashboard` reads the stored list at its start and does not learn.

## Dialing

Dials start 250 ms apart, and each address has its own retries and timeout. With one timeout for a whole round, a silent address would delay the retry of a restarting one by up to a minute.
Workers wait 2 s after an accepted TCP connection: handshakes queue in a reconnect storm ([control-plane.md](control-plane.md)), and parallel ones would triple them. That follows from the queue's design and was not measured.

## A publisher's call

| option | drawback |
| --- | --- |
| a shorter attempt timeout | cancels slow calls |
| HTTP/2 pings after 500 ms | pings every idle connection, and closes one on a slow link, with the backups and restores on it |
| a parallel second call | doubles every slow call, large imports included |
| **probes that race, with a head start for the call's scheduler** | chosen; one more round trip in a client's first call |

Only the last was built. A repeated call keeps its idempotency key, as after a timeout.
Seconds until the next acknowledgement after SIGSTOP, median and worst of eight. Both builds ran at the same time on eight busy cores:

| paused scheduler | 6c5dc62 | with probes |
| --- | --- | --- |
| the client's, which is the leader | 3.03, 3.08 | 1.03, 1.07 |
| the client's, which is a follower | 3.03, 3.05 | 1.01, 1.05 |
| the leader, behind the client's follower | 2.15, 2.18 | 1.26, 1.42 |

The last row gains from the staggered selection: the retry no longer spends a 1 s connection timeout on the paused leader.
