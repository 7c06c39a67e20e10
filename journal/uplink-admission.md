# Admission by the uplink

## Problem

A worker admitted responses down to 16 KiB/s each. Under a crowd, every answer of 256 KiB took 16 s and timed out partly sent. Without `--upload-limit`, nothing limited the kernel's send queues at all.

## The rule

A limit on all queued bytes was the first idea. One download of 500 MB would then make a worker refuse everything for minutes. But responses share the link, so one delays another by at most the other's size, and a gateway by at most the asking gateway's bytes. `isBacklogged` sums that, and refuses above 0.5 s plus seven times the response's own transmission. A gateway with nothing queued always gets a short read, a scan or the rows of one key, which are what a test read can be.

With an upload limit, the queue is the limiter's. Without one, the worker samples `TCP_INFO` of its busy connections ten times a second. It refuses only after half a second with unsent bytes, because a fast link in slow start has them briefly too. Bytes that wait for the receiver's window do not count. Pacing at the measured rate was not built: an estimate from one slow path would slow every gateway.

## The gateway

After all replicas have refused, a read retried for 6 s. Failing at once would break a client with 32 parallel ranges on an idle cluster. So 64 reads may wait, and each further retry needs a token. Replacing a slow transfer needs one too, unless it trickles or would miss its deadline.

## Measurements

256 KiB answers at 2.1 times three uplinks, no cache, no extra replicas; the limit is 48%. Single runs at a load of about 100, with 128 waiting reads.

| | before | after | of the limit | median of the successes |
| --- | --- | --- | --- | --- |
| `--upload-limit 2.5MB/s` | 0% | 45.1% | 94% | 5.4 s |
| links of 20 Mbit/s, no limit | 0 to 0.8% | 39.2% | 82% | 5.9 s |

The other chunks' queries all succeeded. The waiting reads take most admissions, so successes are slow, and on the bare link a third of the queries reached the client's timeout of 10 s. The number fell to 64 for that reason; its effect was not measured by itself.

## Shedding behind a standing queue

The bare links were full, and still gave only 73 to 87% of their limit. The waiting reads took the admissions when they were 6 s old, and their clients left in mid-transfer. Now a read that has waited for a whole retry period marks its replicas as shedding. Reads that they refuse from then on wait for 1 s, and each such failure renews the mark. A client with parallel ranges whose queue drains in time never sets it.

Three links of 20 Mbit/s, no upload limit, no cache, no other worker. The figures are completed answers from second 10 to 38, over the links' bit rate. Headers and proofs leave at most 95.5%. The load was 60 to 260.

| offered load | before, one run | after, each run |
| --- | --- | --- |
| 2.1 times, 4 gateways | 80% | 91, 88, 88 and 87% |
| 1.2 times, 4 gateways | 87% | 91 and 91% |
| 2.1 times, 32 gateways | 73% | 89, 86 and 86% |

The first run of each row failed a read at the age of 6 s, which `TestSlowFailuresDoNotShortenTheRetryPeriod` forbids. The last runs also suppressed hedges and replacements at shedding replicas, which gained nothing and was removed. From second 16 on, the worst run of the first row has 91%: the rest is the queue that forms before the first mark.

## Relayed workers

A tunnel's stream has no `TCP_INFO`. It reports the bytes that have reached the tunnel's socket, which takes only 16 KiB ahead of the link, and the time that it has waited for the relay's window. The meter needs nothing else. Sampling the tunnel's socket instead could not tell the gateways apart. The test of a saturated worker now sees 283 refusals through a relay, and 169 without one.

## What remains

- Successes under such a crowd take 4 s at the median.
- A gateway does not know its client's timeout. Eight answers of 8 MiB on one home uplink take 27 s each.
