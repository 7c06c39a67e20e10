# Generations and positions

Package `internal/protocol/generation` has the rules, and `archivemodel` executes them. [snapshot-numbers.md](snapshot-numbers.md) and [positions.md](positions.md) say how the product uses them.

## Problem

Of the first 16 known issues of v0.5.0, 9 come from inferring lost history from epochs, clocks and marker files, or from issuing numbers that the archive lacks. Two rounds of fixes each added cases, and found more.

## Rules

1. A snapshot number is `generation << 20 | step`. A commit that changes the contents reserves the next generation, and generations are published in order. So equal generations have equal contents.
2. A position names a record of the archive: its lineage, its last seal, its sequence and its hash, with a snapshot number. Schedulers authenticate it, and other nodes store it.
3. A leader that lacks a node's position reads the archive. It recovers if the archive has that position, and otherwise waits for an administrator.
4. Accepting a loss starts a lineage, which supersedes those that were seen. Its first generation exceeds a bound that rises by 20 a second.
5. The committee and its leases stay.

## The model

It extends a first model of rules 1 to 3 by the committee, withdrawals, roster changes, collection and lineages. Its logs are applied to the real `History` and `Queue`, and its leaders call the real `CoversPosition`, `Resolve`, `CoversVote`, `SelectPublication`, `IsReleased` and `PermitsPublication`. It has its own copy of the quorums of `schedulercore`.

It has three workers, up to two changes and up to three recoveries. It checks equal contents, durability, that no shown change is undone, that no stale leader is proven, P3, that no change is blocked, and that a loss is reported exactly if there is one.

| searches | result | CPU time |
| --- | --- | --- |
| 12 sets of faults, by default | no violation | 30 s in all, with the next three rows |
| 19 omitted rules | a counterexample for each | |
| 3 ways to use one commit | a counterexample for each | |
| 5 faults beyond the design | a counterexample for each | |
| 4 larger sets, with `-large`: 6.7 million states | no violation | 63 s |

It has no time, steps, IDs or Raft. The rate bound has a property test instead, and the other models cover the segments' slots and the leases' timing. No search combines all faults, and none has two rewinds.

### A decision and its publication cannot be one commit

With one commit, the leader releases a generation from its memory, once the archive and the committee have it. Then a leader can find an archived decision that has lost its floor, and not know whether it was shown:

| it | counterexample |
| --- | --- |
| withdraws it | The first leader had released it, and failed over. A later generation has the replaced rows again. No rewind is needed. |
| publishes it | The floor was lost before the archive answered, which can take a whole outage. That breaks P3. |
| waits for the floor | It never returns, and every later generation waits too. |

The general form: a leader can be set back to any state in which it may still withdraw. So between the last such state and the first reader, something that survives a rewind must acknowledge the publication. The second commit stays, and so does its write. That costs about 0.2 s.

### Findings

- **The publication's write stays**, although a recovery no longer needs it for the number. Without it, a rewound leader whose committee is silent withdraws a change that was shown.
- **The committee must have the publication, and not only the decision.** Otherwise a leader that is rewound to between the two gets its votes in an outage, and renews leases on the replaced version. v0.5.0 has this gap until the workers' next heartbeat, and [it is closed](bugs/rewind-to-a-decision-renews-leases.md).
- **A read of the head proves a leader only once it has published each generation in that head.** After a timeout of the publication's write, the archive looks the same with and without it. The product has this rule too.
- **A withdrawal waits for a majority of the committee to report,** or to have no lease. One of them has the publication that the archive missed.
- **A generation ends with its commit.** If a later decision could join it, a rewound leader would release the shorter one under the same number.
- **A position needs a sequence.** A generation alone reveals no lost revocation or submission, which today's proof does.
- **A position needs its seal.** Hashes are trimmed, and 2^20 of them last under 20 minutes at 1,000 records a second. Seals are kept for ever, so a rollback that a recovery has followed shows at any age. Hashes remain for a rewind together with the archive.

### Wrong guesses

- The rate was first bounded by the wall clock, like the start of a lineage. A clock that is set back by a day would then stop changes for a day. It now uses committed monotonic time since the last seal.
- An anchor that each backup carries would save numbers. But a fill from a newer backup would then start below one from an older backup. So a cluster has one anchor, and an accepted loss is impossible 13.6 years after it.
- For that reason an ordinary seal was to take the next generation. But two recoveries from one archive would then share numbers, so every seal jumps to the bound.
- One search reported a blocked change, which was a lease of an abandoned branch that the model never let expire.

## The first 16 known issues of v0.5.0

| issue | with these rules |
| --- | --- |
| 1, 2, 3 | Ended by [the copy ID](cluster-identity.md). |
| 4: a rewind reuses numbers | Steps are still reused, but with equal contents. A leader that is rewound while every informed node is away has the state and the inputs of one that was only paused. Its test must compare contents instead of numbers. |
| 5: a second fill has lower numbers | Ends. Both fills use the cluster's one anchor. |
| 6: a recovery repeats a lost epoch's numbers | **Remains** if the clock was set back since the lost history began, or if most of the archived roster reports without knowing that history. The archive, the disks and the reports then equal those of a cluster that lost nothing. The fault model excludes the loss of the archive with two disks. The other conditions end. |
| 7, 11: a rollback to an empty roster | End. Such a recovery needs a disk's position, or `recover`. So does a cluster without workers that loses all disks. |
| 8: two rewinds around an outage | **Remains.** The first rewind forgets the extended leases, which no store has recorded. Its leader sees what one sees whose workers have died, and that one must publish after ten heartbeat intervals. Only waiting `grace_window` for every silent majority would end it. Argued, and not modelled. |
| 9: a wrong `--archive` starts a cluster | A returning node now stops it, as the test demands. The start itself **remains**: without a position in the credentials, it is a first start. |
| 10: a returning disk stops nothing | Ends. A disk's position follows rule 3. |
| 12, 13, 15 | End with the workers and gateways of earlier releases. |
| 14: a fill on an earlier clock | Ends, because lineages have IDs. The model checks that with a clock that is set back. |
| 16: `snapshot` is stale after a rewind | Ended: that call now waits for a proof, like the listings. |

## What remains

Each of these has a trace in `TestFaultsBeyondTheGenerationsHaveAViolation`. By argument, v0.5.0 has each too.

| faults | the harmless history that looks the same |
| --- | --- |
| A publication is released after a timeout of the committee. The schedulers are rewound to its decision, and the archive is down. | The archive failed during that decision's write. Leases must continue. |
| It is released after a timeout of the archive. The schedulers are rewound to its decision, its floor is lost, and the informed members are silent. | It was never published, and those members have died. It must be withdrawn. |
| The archive is rolled back with the disks, and most of the roster has missed the lost records. | Only the disks were lost. |
| The schedulers are rewound together with the archive, until one informed node reports. | They were paused. |
| A backup fills a cluster on a clock that was set back, and no node runs. | The lost history was shorter. |

The first two end if a publication has no timeout. Steps and leases would then wait behind it for a whole outage.

A change that loses its floor now delays later ones, by one more commit, write and round trip. A steady series of withdrawals can extend that for as long as it lasts.
