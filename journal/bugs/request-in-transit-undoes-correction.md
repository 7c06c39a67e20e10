# A request that is slow in transit undoes a correction

**Found by** an independent tester (a model) of the clients.

**Symptom.** A correction was served while a deletion or import was in transit, which then undid it.

**Cause.** The leader subtracts the command's age from the time at which the whole request has arrived.

**Fix.** The client gets its beginning from a small `ListChanges` call first, and the leader uses the earlier of the two. A call of over 0.5 s is repeated, up to three in total.

**Cost.** One more round trip for each import or deletion.

**Open.** The transit time of the fastest call remains. A scheduler cannot tell a slow request from a later command with a slow response. To count the whole round trip would date a correction too early, so that an older command could replace it. The client and the schedulers observe the same in both histories, so no rule accepts one and refuses the other. Refusing both was not implemented: it needs a second position in each beginning, and would refuse a command that follows another one of its range within a round trip, as in a script.

**Tests.** `TestSubmissionsCarryTheBeginningOfAFastCall`, `TestDelayedSubmissionKeepsACorrectionAfterItsBeginning`. `TestSubmissionPrecedesAChangeDuringItsTransit` is expected to fail.
