# A worker's disk that fails or hangs

## Problem

A worker whose storage directories had vanished got all six repairs assigned back to it, and one whose fsync hung
held a change for ever at "25 kB of 25 kB". Both looked healthy. Three places also did file I/O under a lock that
heartbeats need (`SaveCluster`, `reportCorruption` and `worker.json`), and a fourth closed files under the lock of all queries.

## Options

| Option | Why not |
| --- | --- |
| A timeout for each action in the core | It misses reads and the scrub. A delete rightly waits 30 minutes for a query, and a build for its slot, so each action needs its own case. |
| A periodic probe alone | It misses a hang of one file or one sector. At one probe a second, it would be most of an idle worker's I/O. |
| Counting errors | A missing tree or a damaged copy is an error too, and a disk without traffic never recovers. |

## Choice

Every file operation after the start passes through `Store.TrackOperation`, at the cost of two atomic additions. The disk has
failed while one has run for 10 s (up to 20 s beside other slow ones), or while a probe fails. Any error starts a probe within
a second; an idle worker probes about once a minute. The core then fails all downloads without waiting for their actions.
After a recovery the worker inspects its copies again. The four locks no longer cover I/O.

- A full disk is not reported: the scheduler would replace 200 GB of readable copies.
- Vanished directories are not recreated, because the cause may be an unmounted disk.
- An undeletable copy passes the probe, so three failed deletes of one copy also count.
- The certificate's renewal writes its file outside the monitor.
