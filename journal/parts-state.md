# Parts in the replicated state

## Problem

A rewrite of 500 MB waited 36 s for three workers' budgets, while the rest of the fleet was idle. The state needed a way to publish a chunk from byte ranges on many workers, without weakening P1, P3, P5 or P7, and without a cost for the millions of chunks that are not split. This entry has the rules; the planner's and the simulator's entries have the times.

## Representation

| option | cost | outcome |
| --- | --- | --- |
| Replicas with a range, on the chunk's own version | every rule on floors, drops, charges and reports gets a second form, as does the worker's store | rejected on paper |
| Ordinary chunks of smaller key ranges, merged by a later change | only JSON Lines; clients see other URLs, and two entries in the change feed | rejected on paper |
| A part is a version that no dataset indexes | each scan of all versions must decide whether it means chunks | chosen |

The replica rules needed two conditions: a version with parts cannot be listed, and a worker of an earlier release gets no part. Scans that needed a change: the restore of a backup, the recovery's count of chunks without a holder, `chunk explain`, `chunk below-floor` and the forecast.

The IDs of a version's parts are consecutive, so the parent stores two numbers, and a split is an effect with one ID. That, the descriptions and the origin checksum are one immutable message, which a settled version does not have. Descriptions are dropped above 4,096 in a change: an import of a million chunks would otherwise put about 6 GB into the log and the archive. A change loses all of them or none, since it waits for its slowest chunk.

## Rules that the first sketch lacked

1. **The decision fixes the form.** The first sketch allowed a split of a decided change, and a publication by whichever form had its floor. A recovery publishes what the archive has. With a split after the archived decision, it would publish a chunk without parts, of which no worker has a whole copy. So a decided version is neither split nor loses its parts, and the decision itself discards the parts if the whole copies have won. A decided change that loses a floor is [reopened](withdrawn-decisions.md), and can then change its form.
2. **A join does not wait for the archive.** Repairs and drains continue during its outage, and so must the end of parts. After an outage longer than the retention, a recovered catalog can therefore name parts that are deleted. Holding their deletion until the join is archived would let parts outlive their retention. Instead, the end of a recovery repeats the join if the inventories show more whole copies than copies of the rarest part.
3. **A part proves nothing about a URL.** A retained version with the same URL, size and hash spares a new version the check of its object. A part has its parent's URL, so a chunk with that URL and one part's bytes would have passed. `wasObjectVerified` ignores parts.
4. **A part reads the origin whenever its parent would.** Consecutive rewrites share the parts that they leave unchanged. Linking those would publish a chunk whose object nobody has read in those ranges. The price is that such parts are downloaded again; a revert still links them.
5. **Parts expire together,** and with their parent if they were never joined. So no snapshot has a replaced chunk with only some of its parts.

## The switch

Gateways of 43b8777 would find a chunk without replicas. Safety needs only that every scheduler closes their streams before the delta of the switch, and refuses them afterwards. The wait for the retention just avoids refusing a gateway that is in use.

| when to commit it | outcome |
| --- | --- |
| at initialization, and one retention after an upgrade | a new cluster would refuse such gateways, even if it never has a large chunk |
| one retention after any start | a new cluster, `dev` included, would have no parts for 40 minutes |
| at the first change with descriptions, unless one was in contact or the cluster was upgraded within the retention | chosen |

That cycle holds only the switch, because the planner would otherwise start whole copies of the very chunk that caused it. It costs one commit in a cluster's life. The timer passes from leader to leader in barriers. A restart of all schedulers can lose it: an upgraded cluster then waits again, and a new one waits for a report from each gateway that was in contact.

## What is trusted

No holder of a part can check the chunk's SHA-256. The digest catches an edited manifest. A publisher who computes a digest over another object's parts gets that object served under a false hash, until the join fails and `status` warns. Publishers are already trusted with their datasets' bytes.

## Found by tests

- `status --json` merges submessages into their parent, so the parts' `used_bytes` replaced the fleet's: 9.9 MB instead of 28 MB.
- The first opaque chunk of a dataset had no parts, since its format is unknown at its submission: 3.2 s instead of 1.0 s. It is now split at once, and loses its parts if another format is detected.
- The leader that initializes a cluster took it for an upgraded one, because it starts before the first record.
