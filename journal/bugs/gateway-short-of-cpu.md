# A gateway short of CPU time failed queries that it could serve

- **Found by:** the open-loop audit ([earlier runs](../admission.md#last-measurements)).
- **Symptom:** Avoidable failures and late answers in `stalls`, `silences` and `pauses`.

| cause | fix | cost | test |
| --- | --- | --- | --- |
| In `stalls`, a temporary excess counted as an overload. The gate refused 1,127 queries, at most 4.3 s old, as the excess ended. | An excess below 40% may queue for 5 s, unless the oldest queries time out. | A lasting excess of 20% is refused after about 30 s, not 8, and its backlog takes longer to drain. A test that demanded a refusal after a wait of 1.3 s, which `stalls` forbids, [was wrong](admission-tests-contradict-each-other.md). | `TestTemporaryMildExcessIsServed`, `TestMildExcessIsRefusedSoonIfItsClientsTimeOut` |
| An outage admitted 20 further queries a second. Their duplicate reads and handshakes ran when it ended, and the first second had less than half the throughput. | [Reverted](blocked-reads.md): after 1 s, that rate fell gradually to 5, as in the runs below. In one run each, a gateway had about 110 running queries instead of 165, and 840 bypass attempts instead of 1,166. | If every running query is blocked, a healthy one behind them was refused sooner. | |
| The wait counts toward `max_query_duration`, so with a short one, a query of a mild excess started too late to finish. | Such an excess queues for at most 3/8 of that limit. | Earlier refusals below a limit of 14 s. An answer that needs more than the rest can still time out, as after a burst: its duration is unknown at admission, and a later deadline would break the rule `deadline`. | `TestQueuedQueryKeepsTimeForItsAnswer` |
| A process on shared cores always finds a long run queue, so its limit fell below the number of clients that had stopped reading. In virtual time, it refused 3,300 of 3,600 queries at 30% of its capacity. | Small answers that are in a write do not count toward the minimum limit. | More stalled answers at once, up to the limit of concurrent queries. | `TestStalledClientsTakeNoSlotsOfASaturatedProcess` |
| Only answers lowered the limit quickly. After an outage, 250 running queries kept timing out, and a gateway answered 30 a second instead of 200. | A query that fails in a saturated process gives up its slot. | None measured. | `TestFailingQueriesLowerTheLimitOfASaturatedProcess` |

What remains is a lack of capacity. The first second after an outage has about half the throughput, with handshakes and duplicate reads. If the backlog is then 7.5 s old, and drains no faster than queries arrive, some time out. In `stalls` on three cores, the excess reaches the 40% at which the gate refuses. Many late answers coincide with stalls of the test's own client. `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity` and `TestTemporaryExcessOfHalfTheCapacityIsServed` show the two cases, and are expected to fail.

## Runs

These precede the last three rows; [later runs](../open-loop-runs.md) have their own page.
Each had the recorded rate and number of cores. Other work shared those cores; the 32-core machine's load average at the end is in parentheses.
In several failures all gateways and the test's client stalled together, so these runs do not show a change of the pass rate.

| scenario, seed | before | after |
| --- | --- | --- |
| `silences`, 9101 | 33 avoidable, 4 late (235); pass (176) | pass (214) |
| `silences`, 2 | pass (165); pass (154) | pass (143) |
| `silences`, 3 | pass (140) | pass (40) |
| `pauses`, 9101 | pass (263); pass (144) | 1 avoidable, 104 late (148) |
| `pauses`, 2 | 3 late (186); pass (141) | pass (152) |
| `pauses`, 3 | pass (123) | pass (57) |
| `pauses`, 9101, all gateways on one further core | pass (125); pass (120) | pass (126) |
| `stalls`, 9101 | 1,129 avoidable (267); 1,136 (261) | 96 avoidable, none of them refused, and 1 late (239) |
| `stalls`, 2 | pass (144) | pass (149) |
| `stalls`, 3 | pass (105) | pass (141) |
| `downloads`, 9101 | pass (227) | pass (75) |
| `overload`, 9101 | | pass (57) |
| `flood`, 9101 | pass (83) | the first goodput window (78) |
| `flood`, 2 | pass (128) | pass (109) |
| `surge`, 9101 | pass (81) | pass (75) |
| `surge`, 1 | pass (59) | pass (34) |
| `surge`, 2 | pass (45) | [2 engine queries](skipped-fault-tests.md) (115); without agreement, one goodput window (from 109 to 74) |

Both goodput failures are of the changed gate. The throughput doubled within each run, probably with the machine's other load; an idle machine has not confirmed that.
In three runs of `.ci/open-loop`, at load averages up to about 140, `overload`, `surge` and `flood` always violated rules that depend on speed.
