# Holders confirm the SHA-256 and the row counts

## Problem

A rewrite of 500 MB was on the workers after 2 s, and served after 11 s. One scheduler read it up to three times, each over one connection: the old rows, the new rows, and the SHA-256, which no holder of a part could check. S3 attests no SHA-256 for a multipart upload. Twenty rewrites at once took 131 s, and so did every correction behind them.

## The SHA-256

| option | outcome |
| --- | --- |
| upload with one `PUT`, so that S3 attests it | The upload goes from 2 to 7 s, and imports gain nothing. |
| trust the CRC-64 | Only the publisher connects it with the SHA-256, and a test had shown parts visible under another file's hash. |
| read faster | 4 s for each object on 1 Gbit/s, whatever the parallelism. Built, for what remains. |
| state the hash's state at each cut | Chosen. Each holder resumes the hash, and compares the state after its part. It costs a second SHA-256 of 14 MB. |

A part states its end, not its start. The first part then starts from the initial state by construction, and the last states the finished hash, so the leader compares two strings. The first version stored the unfinished last state. The simulator's hashes are made up, and no state leads to them.

The chain proves the bytes on the workers, not those in the origin. The first copy of each part comes from the origin, unless workers may reuse what they hold: with a patch, or with a former version of the same bytes. Then an attested CRC or a read is still needed. Hashing the root on three schedulers does not suffice there, because nobody has tied that root to the SHA-256.

**Wrong guess:** that a refused part fails its change. The planner abandons the parts, because their holders may lie, and then needs up to six whole downloads. With a wrong state and a right object, it published the whole copies without a word. Now refusals by two operators start one read, which names the part. In the tests, a flipped byte fails 2 s after its submission instead of 17 s.

Two more assumptions were wrong. A former version with the same URL and bytes was taken as a check of the object, so an object that had been overwritten since became visible from held parts. It now needs the attestation or the read too. And gateways keyed their caches by the root, which a chunk in parts only states: with another chunk's root, it got that chunk's schema, or its blocks. The keys now include the SHA-256, and a query that has pinned a replaced root stays on the parts.

## Row counts

The publisher states each table's rows. Holders compare them, so a count that is too high passes the guard and then fails its change. If all counts are known, the resolver compares them, and there is no check at all for JSON Lines.

- A row of the catalog stays at 176 bytes. The names of the tables are interned, and the numbers precede the URL's suffix in its string: about 4 bytes for a plain chunk. Names in each row would have cost about 100 bytes for a ZIP chunk.
- A ZIP chunk is cut between the keys of its JSON Lines tables. Each part lists its runs of lines, which its holders validate and count. The leader reads the directory, and checks that the runs tile each table.
- Writing that showed an older gap: two parts could each be valid JSON Lines while their concatenation is not, if the first ends inside a line or the second starts with a byte order mark. Holders now refuse both.
- A version without counts gets them from two operators' copies, and otherwise from a read. They are not stored, because the version is about to be replaced.
- A move of the same bytes inherits its counts and ignores stated ones, since the leader checks no footers for it.

## What is still read

An import without a root, a submission without states or counts, and an edit on an origin that attests nothing. A read keeps eight ranges of 4 MiB in flight. SHA-256 cannot be divided, so concurrent objects go to the scheduler with the fewest bytes, and only a root is shared among all three. The planner adds that wait to the price of parts without states.

Checks are limited by bytes, and objects of up to 16 MiB have their own queue. In the simulator, 2,000 appends a second without roots end within 0.65 s. With eight at a time, 5,361 of about 6,000 were unfinished after 8 s. On real processes, with 12 workers on one site and batched submissions, 2,000 a second for 8 s were served after 1.8 s at p99, with 1.2 cores of the leader; eight reads had allowed 120 a second.

## Results

One run before, at a load average of 35 on 32 shared cores. Four runs after, at 200, 200, 105 to 155 and about 70, so their times mostly show the machine. The counts of bytes are exact.

| 120 workers on three sites, seconds | before | after |
| --- | --- | --- |
| rewrite: `chunk put`, of which the upload needs 4.1 | 10.7 | 5.0, 5.0, 5.3, 5.0 |
| rewrite: then until served | 11.0 | 7.4, 8.0, 4.3, 4.1 |
| edit: `chunk put` | 5.5 | 5.0, 5.1, 5.2, 4.9 |
| edit: then until served | 5.8 | 2.5, 2.6, 6.3, 2.2 |
| bytes that schedulers read for both | up to 1.5 GB for the rewrite alone, by a trace | 0, by their counters |

| phase, seconds since the submission | committed | assigned | checked | downloaded | decided | published | served |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rewrite, second run | 0.10 | 0.20 | none | 7.74 | 7.91 | 8.11 | 8.35 |
| edit, second run | 0.10 | 0.20 | 0.21 | 2.33 | 2.42 | 2.63 | 2.87 |
| edit, third run | 0.10 | 0.19 | 2.11 | 5.92 | 6.07 | 6.37 | 6.68 |

The earlier build has no timeline. Its trace showed reads of 7.4 and 5.0 s in series for a rewrite, and an edit that waited 3 s after its downloads. Now only the downloads remain. Those of the rewrite pass 2 GB through TLS and a router in user space, on cores that were six times oversubscribed. They ended after 3.8 s at a half and at a third of that load, so load is not the only cause. The simulator gives 2.5 s in all for that fleet. The slow third edit is unexplained.

| one site, 88 MB/s for each connection: visible after the upload, seconds | before | after |
| --- | --- | --- |
| opaque rewrite; its workers need 2.2 | 6.0 | 2.5 |
| edit, with an attested CRC | | 1.6 |
| edit, with no attestation | 6.7 | 1.9 |

| simulated, 2,000 workers, no attestation, seconds | before | states and counts alone | with the other changes of this release |
| --- | --- | --- | --- |
| slowest of twenty rewrites | 131.6 | 8.8 | 6.9 |
| other corrections: median; slowest of 52 | 11.5; 131.4 | 3.8; 5.0 | 1.7; 4.4 |
| bytes that schedulers read | 39 GB | 0 | 0 |

The burst needs at least 2,280 part downloads on 2,000 workers, so some wait for a second cycle, and so does a correction that arrives then.

## Remaining

- On 120 real workers, the downloads of parts take 3.6 s, against 1 s of budget for each. Nothing has yet divided that among handshakes, second parts on one worker, and the mock.
- With one call for each append, `testbed throughput --submit` sustained 500 a second. At 2,000 and a load average of 200, the acknowledgements themselves took 8 s and exceeded the limit of concurrent calls. The cause is not isolated.
- Presigning takes 15% of the leader's CPU time at that rate, once for the check and once for the holders.
- The simulator counts a version without stored counts by a read, and does not model the holders' answers.
