# Journey review

This review, made independently of the implementation, followed the documentation with a binary installed from a clone. Everything ran on loopback: three
schedulers, two TLS gateways, five workers and SeaweedFS.

| journey | result |
| --- | --- |
| deploy | the cluster formed from `init` and settings files; a 70 MB multipart upload became visible |
| migrate | of 600 replicas of 200 objects, 595 were adopted, and only the 5 missing ones were downloaded |
| volunteer | a wrong advertised address was reported; `worker set` needed no rejoin; on `dev`, `worker leave` took 9 s with a retention of 8 s |
| publish | CLI, curl and Go client worked; a stale `--expect` was refused; a correction took 1.5 s during a bulk download |
| read | 738 pyarrow reads during 5 corrections each had one version; the example engine and gateway gave the expected totals |
| operate | 531 of 531 queries succeeded during a rolling restart of the schedulers, both gateways and four workers; every metric of the alert rules exists |
| dashboard | rendered in Chromium; 401 without a certificate, 403 for a publisher |

Every documented command has its flags, an example, and `--json` where it prints data.

| finding | resolution |
| --- | --- |
| Repeating an import without an idempotency key reverts later corrections, and the migration guide used none | the state machine recognizes a rerun by its contents; see [reruns.md](reruns.md) |
| `worker leave` shows a constant replica count for 40 minutes | it names the retention; the worker guide gives the time |
| An untrusted gateway certificate gave "cluster unavailable" and no remedy | the error names `gateway_ca`, and comes after one attempt on each gateway |
| `config get` printed `5000000000000B/h`, and a worker logged its limits as a Go struct | both print exact rates in SI units |
| A bulk change reported busy workers while three fuller ones were idle | the wait is intended, for one transfer time; the reason now names the emptier workers |
| The guides omitted `SSL_CERT_FILE`, the order of `gateway_ca` and `token create`, origin prefixes for imports, and the three operators that the first check needs | added |
| `worker status` lists version IDs without dataset or range | the worker asks a scheduler for them. Storing them would have shown them without contact too, at the price of a new metadata format |
| `worker leave --cancel` also needed `node undrain` | the state records whether only the worker asked for the drain, and ends only such a drain |
| Migration needed two pauses that nothing enforced, and `status` counted adoptions as downloads | see [migration.md](migration.md#a-migration-mode-in-place-of-the-pauses) |

Not covered: separate machines, systemd, Docker, expired presigned URLs, S3 throttling, a worker of an old version, an upgrade between two versions, and the full scale.
