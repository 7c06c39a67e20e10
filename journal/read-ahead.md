# How many chunks a query reads ahead

## Problem

A query kept four chunks open. With 1,000 small chunks at workers 50 ms away, that is 250 round trips: 12.5 s in a virtual-time model, and 13.4 to 15.7 s on real processes at 43b8777. A larger fixed window would cost every slow client that much memory, and would queue one client's engine requests ahead of everybody else's.

## Design

`router/window.go` measures once for each round, which lasts about one latency. The window starts at 4, and grows fourfold up to 256 while the caller spends over a fifth of its time waiting. It shrinks if the growth raised the latency, since the reads then queue at the workers, or if answers stay unread for a second. Chunks beyond the first four share 128 MiB for the process, and a window takes at most twice what it leaves to the others.

## Options

All from the model, with 1,000 chunks.

| when a growth is undone | three sites | engines that queue |
| --- | --- | --- |
| the latency doubles | 1.26 s | the window grew to 64, which only lengthened the queue |
| it grows by half | 2.52 s | no overgrowth |
| **it grows by half in two rounds** | 2.79 s | no overgrowth |

The first round after a growth pays for new connections, which looks like queueing, so the second round decides.

| after workers refuse reads of a large window | time |
| --- | --- |
| reopen the refused chunks one by one | 22.75 s |
| the same, with a ceiling on the window | 7.7 to 18 s |
| **restart the window below the refused size** | 3.25 s |

## Result

At 50 ms the model takes 350 ms for rows and 500 ms for an engine query. Six real workers behind delaying proxies, on a machine with a load of about 100 and before the last tuning, took 0.59, 0.44 and 0.43 s for rows, and 2.28, 1.59 and 1.09 s for an engine query.

The cost is memory: with 300 stalled clients, the gateway's peak rose from 0.82 to 1.24 GB. The estimate for each unread stream was doubled after that run.

## Engine queries lacked connections

Rows share one connection of [frames](frames.md). An engine query needs one for each request, and asks two operators, so a window of 150 needs 300. The [dial budget](worker-connections.md) allowed a queue of 150 ms, three round trips, and four dials at once. The window took that queue for a busy engine, and shrank.

`proxies distance --workers 6 --worker-delay 50ms`, on four cores of a busy machine. A cell has the seconds of a new gateway's first engine query, and of its second.

| build | first | second |
| --- | --- | --- |
| before | 2.07; 2.10; 2.08 | 1.18; 1.13; 1.11 |
| 16 dials at once † | 1.90; 1.82 | 1.11; 1.09 |
| and a queue of 25 ms † | 1.38; 1.35 | 0.77; 0.75 |
| **from a round trip of 20 ms: a queue of half of it, as many dials as busy connections, and two thirds of the memory** | 1.53; 1.73; 1.96; 1.37; 1.36; 1.52; 1.61; 1.46; 1.55 | 1.07; 1.12; 1.20; 0.95; 0.70; 0.91; 0.74; 0.90; 0.94 |

† Behind TCP proxies, with the round trip set by hand. The first three runs of the last row shared their cores with compilers.

I first measured through delaying TCP proxies, as the section above did. They hide the round trip from the kernel, so the pool took the workers for near ones. The command now delays IP packets in a network namespace. A TCP proxy in front of a real worker has the same effect.

With half of the memory, an engine's window was 150, and the model took exactly 500 ms. Two thirds give 199 and 400 ms. The total is unchanged, but a stalled first query leaves less to a second.

A backlog of long reads at a distant worker now opens more connections; the outages of `worker-connections.md` were not measured again. Their short reads use frames.

The first query stays above 1 s. Each of its first three rounds needs new connections, and so takes three round trips. Engine queries in frames would avoid that, but a computation of minutes would hold a slot of the short reads, and a long answer would be computed twice. That was not built.
