# Refused batches took five times a publisher's memory limit

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** Eight concurrent `SubmitChanges` calls of 250,000 empty changes ended a leader with 2 GiB.

**Cause.** A call reserved only the memory of its decoded message. The submissions, receipt keys, errors and results take several times that.

**Fix.** The submitter reserves 2 KiB for each change before it builds them. As for a response, the reservation ends at the caller's limit, so the largest batch still fits if it is the caller's only call.

**Cost.** A publisher has about 190,000 changes in progress on one scheduler. A further large call is refused as unavailable, and retried.

**Tests.** `TestBatchReservesTheMemoryOfItsOutcomes`.
