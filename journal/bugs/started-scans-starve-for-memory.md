# Concurrent scans were aborted while they waited for memory

**Found by** an independent tester (a model) of readers. It was a regression of the [fix of the deadlock](scans-deadlock-on-memory.md).

**Symptom.** With 32 connections on pages of up to 48 MB, 5 to 10% of the answers broke off after their first rows.

**Cause.** A scan that had released its memory polled for all of it at once, without a queue. Later scans took the freed memory in smaller pieces, and resumed ones kept their enlarged reservation to their end. The timeout of 15 s ignored whether anyone advanced.

**Fix.** Waiters have a queue, which reservations above 12 MiB may pass only for a client that holds less than the waiter's, or after 5 s without progress. A resumed scan returns its spare memory after 2 s, at the end of a row group. A scan that has written waits for up to 5 minutes while the holders advance.

**Cost.** While memory is short, a new scan of large pages waits its turn.

**Tests.** `TestStartedScansWaitForMemoryWhileOthersAdvance`, `TestWaitingScanPrecedesLargeReservationsUntilHoldersStall`.
