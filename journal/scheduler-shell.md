# Scheduler shell: relaying, back-pressure and restore

These choices follow from the failure cases below. The alternatives were reasoned through, not built or timed.

## Relaying API calls

A follower could proxy HTTP, or relay Connect messages. A proxy has to buffer raw bodies in order to retry, and has to parse three
protocols' errors to learn that a call had no effect. One interceptor that relays messages needs neither, and covers the streaming
calls too. The leader answers a relayed call with a dedicated code when it is not the leader. That answer and a failed dial are repeated
for any method; any other failure is repeated for reads only, and otherwise reported as `unavailable` with an unknown outcome.

The caller's identity travels in a header, which only a scheduler's certificate may carry. Signing it would add nothing, because every
scheduler holds the CA key. The leader authorizes the caller again, since a follower may not have applied a revocation yet.

A paused leader accepts connections and never answers. So each leader gets its own queue and connections, which are cancelled when Raft
names another. With the leader under SIGSTOP, one `ListDatasets` through a follower returned after 1.2 s, election included
(`dev` defaults, a single run on an overloaded machine).

## Reports above the rate limit

The first idea was to stop reading the stream. But HTTP/2 buffers a megabyte of small reports, so a busy worker would be judged by
old reports and would count as lagging. A report repeats all that is unresolved, so the shell keeps reading and delivers only the newest.

## Full snapshots

A limit on concurrent transfers would let a few slow gateways hold every slot, and the waiting ones would lose contact and reconnect.
The limit is on pages instead, and a page gives up its slot after 100 ms. Gateway streams are not compressed: a delta is marshalled once,
but Connect would compress it once for each gateway.

## Restore

The leader could decode a backup, choose the epoch and replicate a checkpoint. A commit between that choice and the activation could
raise the epoch, though. So the backup itself goes through the log, and each replica derives the epoch from its state at that entry.
The leader loads it once beforehand, so that a damaged backup never enters the log.
