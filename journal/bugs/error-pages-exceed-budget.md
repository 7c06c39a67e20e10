# Error pages were not charged to the budget

**Found by** an independent tester (a model) of placement.

**Symptom.** An origin that answered 503 with 4,000 bytes sent a worker 1.9 MB in five cycles of 50 kB.

**Cause.** An error status refunded the whole range, and the next download took that budget.

**Fix.** The response's header and body are charged, and the whole range if the page's length is unknown. A page can be longer than its range, so once a source has sent one, each of its ranges reserves that size. What the first pages overspend is charged to the following cycles.

Packets that arrive after their range has timed out have [their own note](late-packets-exceed-budget.md).

**Cost.** Fewer retries at a low budget.

**Tests.** `TestErrorResponsesStayWithinTheBudget`, `TestErrorPagesCountAgainstTheBudget`.

**Open.** `TestFirstErrorResponsesStayWithinTheBudget` is expected to fail: 64 small ranges that each get a page of a third of the budget receive 21 budgets in the first cycle. A worker learns a page's size only from the first one, and until then would have to send each source one request at a time. That was not tried.
