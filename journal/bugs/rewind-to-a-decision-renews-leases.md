# A leader that was rewound to a decision renewed leases on the replaced version

**Found by** [the model of the generations](../generations.md), and then reproduced in the core.

**Symptom.** The schedulers' machines are set back to between a decision and its publication. The leader renews gateways' leases on the version that readers had seen replaced.

**Cause.** Both proofs of being current covered the decision, which that leader has, and not the publication.

1. The committee got the publication only with the next heartbeat. Until then it voted for that leader, in an outage of the archive.
2. A publication is released after a timeout, even if the archive lacks it. The archive's head then proved that leader, until it had published the change again.

**Fix.** Gateways get a publication once the committee has it too. A read of the head proves a leader only once each decision in that head is published or withdrawn.

**Cost.** The first adds a round trip beside the publication's write. Corrections of 50 kB in `sim`, with 300 workers on three continents, in seconds for three seeds:

| | before | after |
| --- | --- | --- |
| median | 1.889, 1.896, 1.896 | 1.913, 1.916, 1.925 |
| p99 | 2.248, 2.232, 2.237 | 2.288, 2.258, 2.237 |

A store that answers faster than the committee hides less of it. The second delays leases, listings and `snapshot` by one commit while changes flow, and by up to ten heartbeat intervals if most of the committee has just stopped.

**Not built.** Omitting the committee's round for the decision would repay that cost. But a publication would then be released after a timeout with no member knowing of it.

**What remains.**

- The hold still ends after a timeout, because leases queue behind it. If the committee has missed the publication, the first case returns.
- The second delay ends after two witness leases or a third of `grace_window`, so that a decision which cannot be published stops no gateway. The second case returns if the rewound leader needs longer.
- After a timeout of the archive, a rewound leader that finds the floor lost withdraws the change. Workers' positions will narrow that.

**Tests.** `TestLeaderThatIsRewoundToADecisionRenewsNoLease`, `TestRewindAfterATimeoutOfTheArchiveRenewsNoLease`. `TestRewindAfterATimeoutOfTheCommitteeRenewsNoLease` is expected to fail.
