# Waiting for a change

## Problem

A follower had to poll: 1,208 of 1,262 polls at intervals of 50 ms were empty.

## Design

`wait` holds an empty answer of the change feed. One goroutine for each dataset examines the snapshots, and ends a context that its followers share. Letting each follower wait for snapshots itself would wake all of them at every commit of the cluster; that was not measured.

- A follower joins the watch before it looks for changes, so none falls between the two.
- It gives up its query slot and its pinned snapshot while it waits. Its answer bypasses admission, which would take 10,000 simultaneous answers for an overload.
- A shutdown answers all followers at once, since the drain would otherwise last for the longest wait.
- The first version let a follower wait on in a gateway that had turned stale. The watch now checks that each second.

## Result

10,000 HTTP/1.1 connections of one Python process, a gateway on 8 cores, and a load average above 200 on 32 cores. In three runs, the last follower had the change 0.57 to 0.62 s after the start of `chunk put`, and 0.40 to 0.47 s after the first. The gateway had 246 to 377 MB.

The test in the package has 500 followers, because both ends of 10,000 connections exceed a limit of 20,000 files in one process.
