# Converting the state of command versions 1 to 3

**Problem.** Command version 4 replaces the state machine: stamps for tombstones, effects for requests, one pending change for each key. A released directory is a checkpoint plus a log of *requests*, whose results only the released code can compute, defects included. Gates inside one machine had been the method so far, and rows 5, 6, 29 and 35 of the known issues of 43b8777 came from serving with mixed rules.

## Options

| option | outcome |
| --- | --- |
| Gate the new rules by version, as before | Not built. Every deleted mechanism would stay in the live code. |
| Upgrade by backup and restore | Not built. It loses the changes after the backup, and released directories would not open. |
| Send the converted state through the log | Not built. One leader's replay would overwrite the others' without a comparison. |
| Freeze the old machine, and convert on every member at one entry | Chosen. |

The frozen machine has its own protobuf types, settings and parsers, and a lint rule keeps it from importing anything else of the module. That mattered at once: `10Mb/s` is now refused, and an old log can contain it. Its views, assignments and indexes for the planner were cut. 1,000 logs recorded with the three released builds give the same digest after every entry.

## Protocol

An upgraded follower votes and replays, serves nothing, and compares a digest of counters with the old leader's checkpoint. It reports itself as recovering until it has proven an archive store, so the old leader calls no further restart safe. An upgraded leader runs a trial conversion, and asks each upgraded follower for its own. One equal SHA-256 of all converted records is a majority. The entry carries that digest, so a third member with another state stops instead of diverging. Earlier releases stop at its unknown field. Without a match the leader hands over.

`/readyz` passes on a waiting follower, although it serves no node. A rollout that waits for readiness would otherwise never reach the second scheduler.

## Cases

| old state | decision | rejected |
| --- | --- | --- |
| chain of pending changes | one change with a new ID | the ID of its last member, as first built: that author's revert would have undone the other members too |
| held change | fails | publishing it, which could undo an acknowledged cancellation that a restore lost |
| publication stopped for lost commits | refused, with the remedy | a recovery, which would accept the loss that the administrator had not decided on |
| restore in progress | continues as a recovery's rebuild; the vote on lost revocations is gone, so a warning is logged | refusing, since the directory would not open |
| deletion, or removal in the history | stamped with its own snapshot; with the conversion's number if it is pending or altered no chunk | the conversion's number for all, as first built: a review found that each revert of an earlier deletion was then a conflict, and that the reverts of 673dc45 had no record |
| tombstone | a frozen hash only if its change is in effect or was cancelled | all of them: the rerun of a failed append would be refused |
| retained version of a dataset re-created below version 3 | opaque, because its key field is unknown | validating it by the new key field, which was row 29 |

## Cost

`BenchmarkConversion`, one replica for each chunk, two runs each, on six threads of a host with a load of 60 to 90 on 32 cores:

| chunks | one conversion |
| --- | --- |
| 200,000 | 1.1 s |
| 2,000,000 | 14 s |

The pause is two of these, the trial and the entry. The trial could run under the old leader, but its state would be outdated by the time of the entry. Larger states and peak memory were not measured.

## What went wrong

- The leader first chose by its last poll of each peer. In one of two runs, that poll preceded a follower's restart by under 250 ms, so the leader handed back to the old release although it had a majority. It now queries.
- Recording the old logs again gave other bytes, so the original files of b376605 and 673dc45 were kept.
- A test assumed that version 3 recorded every deletion of an empty range. It did so only for a forced one, or one with a beginning.
