# A relayed worker put six budgets on its link after a stall

**Found by** an independent tester (a model) of the known issues.

**Symptom.** After a stall of 5 s, uploads to peers crossed the link at six times the budget.

**Cause.** An upload stays charged until TCP acknowledges it, but a tunnel's stream has no socket, so its charge ended at the write.

**Fix.** The tunnel counts each stream's frames as they reach its socket, and the charge then waits for that socket's acknowledgement. A yamux ping was rejected as the signal, because it overtakes queued frames. A tunnel that ends with charged bytes is reset, so that the kernel discards them.

**Cost.** A relayed upload holds its budget for one more round trip.

**Tests.** `TestDeliveryThroughATunnelEndsOnlyAfterItsStall`.
