# Two old scheduler disks silently undid a served correction

**Found by** an independent tester (a model) of the inherited list of faults.

**How it showed.** Two schedulers returned with old disks, and the third lacked the correction too. A restarted gateway answered with the old rows, unmarked, and so did a running one once the numbers had caught up.

**Cause.** Recovery asks only schedulers. Gateways knew a higher number, which the leader ignored outside a restore.

**Fix.** The commits cannot be recovered, but the loss is noticed. The leader puts a gateway's higher number into a barrier. That number was committed before the barrier was proposed, so a state that is below it there has lost commits. It then refuses commands and gives no snapshot until a restore, which also enters a new epoch; no separate command is needed. Workers' numbers do not count.

New cycles would pass the gateway's number within seconds. So the first leader after an outage runs no cycle, and acknowledges no gateway, until those that were in contact have reported.

A second tester (a model) broke the first version twice. A gateway that returned after that wait showed nothing; it now sends its snapshot's checksum, which the schedulers compare with their own for that number. And a submission during the wait or the stop took a lost version's ID, which hung the restore; both now refuse submissions.

**Cost.** If a gateway is absent after an outage of the schedulers, scheduling resumes up to 10 s later.

**Tests.** `TestGatewayWithALostCommitStopsPublication` and its neighbours.
