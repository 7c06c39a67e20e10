# Scheduler recovery

## Problem

One scheduler of three may return with an empty or an old disk (P9). Plain Raft then loses committed entries or
elects two leaders in a term. The initial design offered two unproven rules.

## Options

**(a) Store the term, copy the best log, then start Raft.** Not built. In a running cluster the leader is always ahead,
so every restart would take the copy path, which needs its own protocol for log suffixes and snapshots and must be
atomic under a crash. That duplicates AppendEntries and InstallSnapshot.

**(b) Gate the transport and keep asking.** Built, with the first half of (a): the term goes into Raft's stable store before
Raft starts, and Raft connections are refused until then. Raft itself then rejects old leaders on every path, heartbeats
included, and the gate is one comparison of log positions on RequestVote, RequestPreVote and TimeoutNow.

Refinements:

- Keep each peer's *lowest* answer. The latest one is a moving target under load. With the lowest, the gate never has to be lifted: it stops
  mattering once the node's own log has passed it.
- Do not refuse pre-votes for the abstained term. By reasoning, not by experiment: the refusal carries no higher term, so the candidate would never advance.
- No bootstrap protocol. I first planned "bootstrap if both answers are empty", which has races with late starters and crashes. Entry 1 is
  identical everywhere, so each node writes it alone, and the gate does the rest.
- An old disk can also come from an earlier bootstrap, with the same positions and other entries. No comparison of positions detects that,
  so the first committed barrier carries a random history ID, which peers compare.

## Model

An explicit-state checker in Go, so that `go test` runs it with nothing else installed. Breadth first, with symmetry reduction and 64-bit
fingerprints. Responses are arbitrarily late, one request can be replayed at any time, even after its sender's restart, and a repeated
vote skips the log comparison as in hashicorp/raft. Deadlock means that no fault-free continuation commits a new entry on all three.

| terms | entries | restarts | disk faults | old disk | delayed request | states | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 0 | 1 | no | no | 200,594 | holds |
| 2 | 1 | 0 | 1 | yes | no | 130,310 | holds |
| 2 | 1 | 0 | 1 | no | yes | 197,321 | holds |
| 1 | 1 | 3 | 2 | no | no | 493,500 | holds |
| 2 | 2 | 3 | 2 | no | no | 77,083,085 | holds |
| 3 | 2 | 1 | 2 | no | no | 79,880,395 | holds |
| 4 | 2 | 0 | 1 | yes | no | 87,198,734 | holds |
| 3 | 2 | 0 | 1 | yes | yes | 154,902,690 | holds |
| 2 | 1 | 0 | 2 | yes | yes | 6,544,378 | holds |
| 2 | 2 | 1 | 2 | yes | yes | | stopped unfinished at the time limit |

The first four take 2 s on 8 cores. Readiness, snapshots and pre-vote are not modelled.

Each part was removed from the model, and separately from the real code:

| part removed | the model finds | after states | failing test of the real code |
| --- | --- | --- | --- |
| ask both peers | two leaders in a term | 8,703 | `TestNodeThatLostAnEntryDoesNotElectALaggingPeer` |
| reject leaders below the term | lost entry | 34,493 | `TestWipedNodeDoesNotAcknowledgeADeposedLeader` |
| abstain in the term | two leaders in a term | 1,673 | `TestWipedNodeDoesNotVoteAgainInTheHighestTerm` |
| refuse short candidates | lost entry | 21,905 | `TestNodeThatLostAnEntryDoesNotElectALaggingPeer` |
| do not campaign when short | lost entry | 21,938 | `TestNodeThatLostAnEntryDoesNotCampaign` |
| keep asking | deadlock | 4,474 | `TestPositionOfAPeerThatLostItsDiskDoesNotDeadlock` |
| answer while recovering | deadlock | 2 | not tried |

Two wrong guesses. I expected one disk fault to deadlock the rule without repeated queries; it takes a restart as well, because both
other nodes must remember the lost position. And my first deadlock check reported two lost disks as a deadlock, because it
demanded that the new commit extend the lost one.

The randomized test (crashes, empty and old disks, one-way cuts, transfers) passed 400 seeds, with 4,486 disk faults and 68,679 acknowledged entries.
With its default 6 seeds it caught the missing candidate check in one of two runs and none of the other removals, so the directed tests are the real guard.

## Addresses

"Use the announced address when the configured one fails" would bypass every partition made with a proxy, because a proxied node always
advertises something other than the configured address. So an announcement is new only if it differs from what the process behind the
configured address advertised. The limit: a survivor with an empty disk has no such baseline, and needs a correct `--peers`.
