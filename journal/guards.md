# Decisions from the review of the guards

## Engine output is verified after the read

A whole-file check was trusted for a minute if the inode was unchanged. Bit rot changes no inode, so an engine could answer from a damaged file.

| option | result |
| --- | --- |
| verify before every query | Only narrows the window: the engine reads later. |
| verify at the end, and abort the response | The client has already received wrong bytes, against the rule that a broken answer is a correct prefix. |
| spool the whole answer, then verify | Unbounded space, and the gateway ends an attempt that is silent for 15 heartbeats. |
| verify before each batch of 16 MiB or 1 s (chosen) | One pass for a usual query: 12 to 22 ms for 100 MB in the page cache. |

The check before the read was dropped: damage persists, so the later pass finds it too. Errors are verified as well, or a parse error caused by rot would reach the client as its own mistake.

## Tokens do not expire by default

With 30 days, a gateway without a directory failed at a restart, as did any node that lost its disk or its certificate's validity later on. A default for each role would
have fixed only the first. The cost is that a leaked token works until its name is revoked, as a leaked key does, since keys renew themselves.
Also found: a client's renewal turned any `--ttl` into two years, and a running node never used its token after an expiry.

## A wrong object gets a new URL

Overwriting needs proof that no version, in any backup either, names the URL. A random key for each upload would make every rerun a new version. So keys have
a generation, and the client takes the first whose object is missing or has the right hash. The client hashes, because the scheduler must not carry chunk bytes. The cost is one download when a put is repeated.

## Failover from a silent leader

`kill -9` hid the problem: the kernel resets the connections, and every gateway served a new commit within 0.73 s. With SIGSTOP, ten runs each, in seconds:

| | committed: median, worst | last gateway: median, worst |
| --- | --- | --- |
| before | 2.11, 3.95 | 4.93, 5.70 |
| after | 1.05, 1.98 | 1.78, 2.47 |

The election was not the cause. The first column waited for the client's 3 s attempt timeout, and fell with a connect timeout of 1 s. The second waited for three missed
heartbeats, and fell with an HTTP/2 ping after one overdue heartbeat. The two were measured only together. A ping every second would find the loss sooner, but costs 20,000 pings a second in a large, healthy fleet.

## A body that is never sent

net/http reads an ignored HTTP/1.1 body before it responds, with no deadline. `GET` with `Content-Length: 10` and no body held a connection of the scheduler, gateway and worker for the whole two minutes of the test. Every server now sets a default deadline.
