# Nothing committed after the target of a transfer was lost

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** The leader kept sending heartbeats, and accepted no command until it was restarted.

**Cause.** The library rejects entries until its `TimeoutNow` returns, long after it has reported the failure. The period's first barrier was repeated only once.

**Fix.** The transfer no longer uses the library's. The leader finishes its proposals, waits until the target has the log, and sends `TimeoutNow` itself. Repeating the barrier was rejected: by reading, a second transfer to a lost target can leave the library's flag set for good. A failed attempt is repeated twice, and a leader that alone cannot use the origin repeats until it no longer leads.

**Cost.** A lost target pauses proposals for 1 s, not 250 ms.

**Tests.** `TestCommitsResumeWhenTheTargetOfATransferIsLost`, `TestInterruptedTransferIsRepeated`, `TestTransferCompletesTheProposalsInFlight`.
