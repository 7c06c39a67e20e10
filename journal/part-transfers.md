# Downloading and joining parts

All real figures are from `BenchmarkDistantParts`, on a busy machine. The peak in any second stayed below 0.99 of the budget.

## Requests for a part

The plan was one request for each part. On a new connection that is the slowest form, because of slow start. Seconds from order to confirmation, for 13.2 MB, best and worst of three:

| concurrent requests | 2 ms | 90 ms | 180 ms |
| --- | --- | --- | --- |
| 1 | 0.20, 0.23 | 1.35, 1.44 | 2.63, 2.69 |
| **16** | 0.21, 0.26 | 0.92, 1.10 | 1.74, 1.75 |
| 31 | 0.28, 0.40 | 0.86, 0.87 | 1.56, 1.63 |

So a part takes one *round* of requests, and waits for no budget. At 2 ms, the origin's delay and the link explain 0.16 s; hashing, fsyncs and the report take the rest.

## Joins

A join reads the parts in order, so the file is hashed as it arrives and can be resumed. Each range is proven under its part's root, so a forger is named at once, for that part. If the proven bytes fail the whole hash, the worker reads the origin once and then blames the object: the holders sent what was described.

A range holds its budget during its handshakes and slow start, and each part has a new holder. I expected a join to take as long as a download. At 180 ms it took almost twice as long.

| 500 MB, single runs | real, 180 ms | 15 minutes of `three-sites`: p50; p99 | `small` with 1 ms links, four seeds: p99 |
| --- | --- | --- | --- |
| holders looked up one part ahead | 86.8 s | 80; 105 s | |
| also connected one part ahead | 72.7 s | 66; 89 s | 7.0 to 7.6 s |
| and at most half of the budget in flight | | 73; 100 s | 4.9 to 7.1 s |
| **that limit only for a holder of a part** | | | 5.0 to 7.4 s |

Two joiners that hold each other's parts can each await their whole budget, and then upload nothing until a timeout. The limit prevents that, but slows distant joins. It therefore applies only to a joiner that holds a part of the same chunk. Most of the time in `small` is load: a split moves each byte three times through a budget.

At 20 kB a cycle, a join received 1.33 times its size. A range reserved 4.6 kB for its proof, so no part fitted one request, and each cut repeated a leaf. Short ranges now reserve the exact size and end with a leaf: under 1.01 in the core's test.

Not solved: a range has a fixed deadline, so a joiner that is much faster than the holders times out, and after six timeouts reads the rest from the origin.

## Builds

An edit of 4 MB waited 90.2 s behind one of 4 GB, in a simulation of hard disks.

| option | result |
| --- | --- |
| switch to the fewest remaining bytes | needs pausable builds in both drivers, and starves a large build during a burst |
| run all at once | memory without a limit, and every build of a burst ends last |
| start at once if under a quarter of what each running build has left | chosen: 0.3 s, and the large edit takes 100.6 instead of 100.1 s |

The rule is in `workercore`, so the simulator has no copy of it.
