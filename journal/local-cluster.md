# Ports and process lifetime of a local cluster

## Problem

`dev`, `bench` and the tests run up to 1,000 processes with two ports each, often several clusters at once. A node keeps its
address while it is down, so that its command can restart it. No child may outlive its parent.

## Ports

| option | outcome |
| --- | --- |
| bind port 0, close it, pass the number on | not built: any outgoing connection can take an ephemeral port before the node binds it, or while the node is down |
| pass an open listener to the child | not built: a node's `command` must work without the parent |
| blocks below the ephemeral range, locked by files | not built: the lock directory must be shared by all users, and by containers that share the network but not `/tmp` |
| the same blocks, locked by listening on the first port of each | chosen: the lock is in the same namespace as the ports, and the kernel releases it when the owner dies |

**Wrong guess:** that a reopened cluster could move any node to a free port. Chunk URLs contain the file origin's address and
never change, so a moved origin would have lost every stored chunk. Schedulers now accept `--origin FORMER=CURRENT`. That was not
enough: workers fetched HTTP URLs without asking a scheduler, and the end-to-end test that occupies every port and empties the
only worker timed out. A worker now asks for the URL after a failure.

## Lifetime

Children get `Pdeathsig: SIGKILL`, which also ends a paused one. The signal fires when the forking *thread* exits, and Go ends a
thread whose locked goroutine returns, so one goroutine with a permanent thread starts all children. The alternative, a pipe
that each child watches, does nothing for a paused child and needs code in every role.

## Measurements

`chunksched dev --workers 1000 --gateways 4`, on 32 cores shared with other work (load average 60 to 220):

| | |
| --- | --- |
| new directory, until `cluster.json` | 7.5 s and 8.0 s |
| reopened directory | 16.4 s, at the highest load |
| SIGTERM, until `dev` has exited | 0.9 s |
| SIGKILL with 50 workers paused | 77 processes left after 0.5 s, 1 after 1 s, none after 1.5 s |
| private memory of one idle worker | 6.5 and 8.2 MB |

Waiting for each child takes one blocked thread in the parent: 1,032 threads for 1,008 nodes.
