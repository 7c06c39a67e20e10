# Using the product as a publisher, a reader and an operator

Mistakes, patches, reverts, history and cleanup were tried on a `dev` cluster, by the manual alone, with Chromium and SeaweedFS.

| found | decision |
| --- | --- |
| `cat a.parquet b.parquet` was published. Its footer has the rows of b, with offsets into a. | Refused. A gap before the footer is legal, so the check looks for `PAR1PAR1` where the footer's extents imply that its file starts. It misses a last file whose Bloom filter has no length. |
| `--expect "$UNSET"` disabled the guard, and `chunk delete --range A --range B` deleted only B. | Both refused. Other flags keep "the last value wins", on which aliases rely. |
| Parquet keys went unchecked, silently, if the dataset named another key field. A first `.jsonl.bz2` silently made its dataset opaque. A file with only the new rows replaced a grown chunk. | Warnings, because each can be intended. |
| With one of two gateways cut off, three of six `query` commands returned corrected-away rows, and `ReadRows` cannot report that. | The client tries the other gateways, at most every 10 s. |
| With the origin paused, the dashboard said "100% in use, 14 GB/h", and left stalled workers out of "Slowest": it summed budgets, and took a rate of zero for "unknown". | It sums measured rates, and the field is optional. A stall reads zero after about 12 s. |
| After a restore of a backup whose objects were collected, chunks were "waiting for silent workers", without a warning. | `restore` warns if the replaced state has the tombstones. Empty schedulers have none, so the leader also checks an object that a repair finds missing. Checking all objects would cost a request for each chunk. |
| A put of such a missing object stored it, but changed nothing, so the repair and the warning waited for their backoffs. | A version with a wrong object is not identical to its resubmission. |
| An unrelated `--base` of the right size made an edit look like a rewrite. | Before giving up, its first bytes are compared with the origin's. |

Left as they are:

- An outage of the origin shows as faulty workers.
- A dry run or a refused put registers an upload, so `origin gc` later counts bytes that were never stored.
- A split that recreates a former chunk's range and bytes is "outdated", and needs `--force`: it equals the rerun of an old job.
