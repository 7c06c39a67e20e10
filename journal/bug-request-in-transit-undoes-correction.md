# A request that is slow in transit undoes a correction

**Found by** an independent tester (a model) of the clients.

**Symptom.** A correction was served while a deletion or import was in transit, which then undid it.

**Cause.** The leader subtracts the command's age from the time at which the whole request has arrived.

**Fix.** Open, and not tried. The client could get its beginning from a small call first, as a put does, at one more round trip for each command.

**Tests.** `TestSubmissionPrecedesAChangeDuringItsTransit` is expected to fail.
