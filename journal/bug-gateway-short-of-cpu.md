# A gateway short of CPU time failed queries that it could serve

- **Found by:** the open-loop audit ([earlier runs](admission.md#last-measurements)).
- **Symptom:** Avoidable failures and late answers in `stalls`, `silences` and `pauses`.

| cause | fix | cost | test |
| --- | --- | --- | --- |
| In `stalls`, a temporary excess counted as an overload. The gate refused 1,127 queries, at most 4.3 s old, as the excess ended. | An excess below 40% may queue for 5 s, unless the oldest queries time out. | A lasting excess of 20% is refused after about 30 s, not 8, and its backlog takes longer to drain. `TestMildExcessIsRefusedOnlyOnceItHasAccumulated` demands the refusal that `stalls` forbids, and is expected to fail. | `TestTemporaryMildExcessIsServed`, `TestMildExcessIsRefusedSoonIfItsClientsTimeOut` |
| An outage admitted 20 further queries a second. Their duplicate reads and handshakes ran when it ended, and the first second had less than half the throughput. | [Reverted](bug-blocked-reads.md): after 1 s, that rate fell gradually to 5, as in the runs below. In one run each, a gateway had about 110 running queries instead of 165, and 840 bypass attempts instead of 1,166. | If every running query is blocked, a healthy one behind them was refused sooner. | |
| **Open.** The wait counts toward `max_query_duration`, so a query can start too late to finish. | None. A refusal would fail it too. Starting its time at admission would break the audit's rule `deadline`. | | `TestQueuedQueryKeepsTimeForItsAnswer`, expected to fail |

## Runs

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
| `surge`, 2 | pass (45) | [2 engine queries](bug-skipped-fault-tests.md) (115); without agreement, one goodput window (from 109 to 74) |

Both goodput failures are of the changed gate. The throughput doubled within each run, probably with the machine's other load; an idle machine has not confirmed that.
In three runs of `.ci/open-loop`, at load averages up to about 140, `overload`, `surge` and `flood` always violated rules that depend on speed.
