# The manual contradicted itself in 25 places

**Found by** an independent reviewer (a model), who listed the promises.

**Cause.** Mostly, a sentence was added to excuse a failure, and the promise stayed on another page.

**Fix.** The stronger statement stands wherever the code can follow it. The numbers are the reviewer's order.

| resolution | contradictions |
| --- | --- |
| The code now follows the stronger statement. | a listing names all holders of parts (6); the leader checks the order of imported rows (17) |
| The code follows it, apart from a known issue with its test. | the floor in a recovery (2); late packets (4); engine queries under corrections (5); `snapshot=N` after a recovery (7); leases in an outage of the archive (10); a drain that waits for an operator (19); faults and promises (21) |
| The two were about different cases, and the text now names both. | a decision and its withdrawal (1); the repair of a replaced version (3); `snapshot=N` and restarts (8); the IDs of a new cluster (9); a repair under an idempotency key (11); a refusal that has taken effect (13); an upload's unconfirmed answer (14); a filter's error after its rows (15); running and queued queries (16); a repeated operator (18); the sizes of messages and bodies (23); `Query.Snapshot` (24); a gateway's shutdown (25) |
| Both hold: a key expires with its change, whose outcome stays. | 12 |
| P12 is defined, and the benchmark's page has the methods of P9, P11 and P13. | 22 |

In three cases the weaker statement stands, because another promise needs it:

- An engine query needs two operators (5), or one worker could forge its answer.
- Clocks must be within a day (20), because certificates expire by them. A virtual machine that resumes without setting its clock has no local evidence that time has passed.
- A recovery keeps the `usage` that was shown, and can lose the last 5 minutes of the rest (14), because an outage of the archive must not stop reads.

**Tests.** The texts have none of their own. `e2e/history` and `e2e/audit` check P12.
