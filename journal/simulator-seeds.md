# What new seeds of the random clusters found

CI runs seeds 1 to 800. Sweeps of 30,000 others, from 20,000, 30,000 and 50,000 on, had eleven failures with four causes, if 50674 is like 35396. None was a wrong answer or a loss. After the fixes, 8,000 seeds from 70,000 on and 5,000 from 90,000 on passed.

| seeds | failure | cause | fix |
| --- | --- | --- | --- |
| 2018, 20577, 20681, 23269, 25869 | a gateway stays stale | the check | it derives the time of a renewal from the network |
| 20013, 32060 | P11: a decided change is not published | the scheduler | an empty state assumes no witness lease |
| 54652, 56120, 59881 | P3: a recovery joins with too few copies | the check, just tightened | it counts inventories in the state |
| 35396 | small changes never start | the planner | a join that cannot fit reserves nothing |

**The stale gateway** served the newest snapshot throughout. The network's delays are drawn for the scenario's heartbeat of 400 ms, and the random operator then halved it, with a grace window of 1.2 s.
A renewal takes eight hops of up to 200 ms, so the lease lapsed for 46 to 246 ms at a time. Calling itself stale was right. The check had assumed that six heartbeats always suffice. It is unchanged unless the heartbeat was lowered.

**The unpublished change** waited for a committee whose majority had left. Their leases last 2 s, but each scheduler had computed the latest end of a lease from its empty state, with the default of 20 s.
So it needs a heartbeat below the default, and a loss within 20 s of a start. The message blamed the archive, which had the record.

**The blocked changes** were in a fleet 94% full, with two joins that lacked an operator. A join reserves its copies if some worker would have space after all deletions. The only such worker was filled by the other join's
confirmed copy, which is never deleted. Confirmed copies now count as lasting for that question.

Seed 50674 also had two stuck joins and blocked changes, on a build without that fix. It passes since, which was not traced to the fix.

**Wrong guess.** The tightened check of a recovery's join first counted live workers in the snapshot. But the scheduler rightly counts the inventories of silent workers too, and a snapshot lists no replica during a recovery.
So the former check had accepted any join before the end of a recovery. A planted `<=` for `<` in `repeatLostJoins` now fails at seed 157.

## Checks that parts had eased

| check | why it had failed | now |
| --- | --- | --- |
| retired parts of lagging workers: 80,270 bytes against 78,000 | the bound assumed three copies of a part, and most get a spare. No record outlived the retention by more than 20 ms | four copies, in every second instead of the last, and a limit on the age of each record |
| F2's mutation: 114 MB retired, against at least 130 | parts took 24 MB of the same free space | the former limits, on whole copies and parts together: 77 MB unmutated, 138 MB mutated |
| a join that a recovery repeats | a recovery promises no floor | the floor, or more whole copies in the inventories than the rarest part has. As many used to pass |
| space in the check of convergence | a join's copies are not listed | only those count. The confirmed copies of pending changes had counted too, and could excuse a stall |
