# How many chunks a query reads ahead

## Problem

A query kept four chunks open. With 1,000 small chunks at workers 50 ms away, that is 250 round trips: 12.5 s in a virtual-time model, and 13.4 to 15.7 s on real processes at 43b8777. A larger fixed window would cost every slow client that much memory, and would queue one client's engine requests ahead of everybody else's.

## Design

`router/window.go` measures once for each round, which lasts about one latency. The window starts at 4, and grows fourfold up to 256 while the caller spends over a fifth of its time waiting. It shrinks if the growth raised the latency, since the reads then queue at the workers, or if answers stay unread for a second. Chunks beyond the first four share 128 MiB for the process, and a window takes no more of it than it leaves to the others.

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
