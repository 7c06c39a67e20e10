# Benchmarks that run a user's checks

## Problem

The README gave 4.7 s for a rewrite, and a user on S3 waited 13 s ([full-size-baseline](full-size-baseline.md)). The two drivers each described a cluster that no user has:

| | `sim` | `bench` | a user |
| --- | --- | --- | --- |
| guard against shrinking | off | off | on, so the leader counted the rows of both versions |
| chunks | opaque | JSON Lines | JSON Lines, Parquet or ZIP |
| the origin attests | a SHA-256 | nothing | a CRC, for a multipart upload |
| one connection to the origin | 300 MB/s | unlimited | 100 MB/s |
| archive | at the origin | a local directory | in the origin's bucket |
| an answer costs the uplink | nothing | nothing | its bytes |

## Decisions

**`bench` serves S3.** Only an S3 origin can attest a CRC, so a header on the plain HTTP origin would have needed a product path that only the benchmark uses. SeaweedFS verifies no checksum, and would have to store the generated objects.
`s3mock` serves the calls that the product makes, and takes generated objects through a hook. It replaced the file origin behind `--chunk-put`, and the test bed's own mock. It verifies no signature, so the tests against SeaweedFS stay.

**`AllowShrink` only where a user would need it:** a repartition whose new chunks fail the product's own comparison. The key `allow_shrink` remains for the tests that compare with runs of earlier releases.

With both, and before holders confirmed the counts, the simulator's edit of `sites/edits` rose from a median of 2.3 s on real machines without counts to 8.7 s. Real processes with counts had taken 6.3 s, with the old version's count cached.
At 5,000 corrections an hour, the leader's link saturated: the median rewrite took 64 s. With the holders' checks it takes 3.5 s.

**Uplinks are opt-in.** The first version charged answers to `link_rate`, whose default is eight budgets. Scaled-down scenarios have budgets of 1 kB/s, so their workers were then all overloaded, and the checker excuses a failure of overloaded workers.
One test of that excuse noticed. Answers now cost nothing unless a class has an `uplink`.

**Caches cost the checker its queries.** A fault scenario's catalog fits in a gateway's cache, so hardly a query met a faulty worker. Those scenarios now send 90% of their queries with `no-cache`. The others keep the user's default.

**Unsent queries** were counted as avoidable failures, which once blamed the cluster for 159,521 queries that probably never left the load generator. They have their own count, and fail the run.

## A false violation of P11

`live-head.yaml` with seed 9681 reported that "change 0" had not ended in four minutes. The check keyed a change by its ID, which is zero until the submission commits. At 200 appends/s, every sample had such a change, and they all added to one record.
The key is now the change's first object. That also keeps the time before the commit, which the new ID had reset.

## One kit for separate hosts

Three programs, three shell scripts and two sets of outside scripts started clusters on several hosts or sites. `fullsize` and `testbed` replace them, and share `inventory` and `sitenetwork`.

- Each host derives the targets of a fault from the scenario, so no host takes commands. They only read the start time from the bench host.
- Workers reach a mirror through a name in a private `/etc/hosts`. `--download-proxy` would have carried their peers' traffic too.
- With v0.5.0, `testbed append` gave a median of 3.00 s, and the scripts that it replaces 2.92 s.

`fullsize` has run only in its local mode, with 8 workers and 3,000 chunks, and as root.

## The simulator against real processes

`scenarios/sites/appends.yaml` is `testbed append` for the simulator. Cells are medians in seconds, until the last gateway serves 50 kB. The machine's load average was 110 to 420 on 32 cores.

| build | real, from the start of `chunk put` | `sim` | difference |
| --- | --- | --- | --- |
| v0.5.0, whose `sim` elects a random leader | 3.00 | 1.96 to 2.43 | 19 to 35% |
| leadership near the store | 2.38 | 1.74 | 27% |
| the object travels with its submission | 1.01; 0.93 | 0.84 | 17%; 10% |

The first two gaps were the command's calls and its upload before the submission, about 0.6 s, which the simulator starts after. I expected to add them as delays. But one call has replaced them, and the simulator has the leader's PUT.
From the first commit on, both have the same phases, and each real one is 4 to 20 ms longer:

| | assigned | downloaded | decided | archived | published | released | reported as served |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real | 0.097 | 0.297 | 0.398 | 0.504 | 0.599 | 0.656 | 0.841 |
| `sim` | 0.091 | 0.272 | 0.363 | 0.463 | 0.554 | 0.604 | 0.784 |

The rest is CPU time, which the simulator does not model. For an object above 1 MiB it still starts at the submission.
