# A refused change was applied later

**Found by** three independent testers (models).

**Symptom.** `chunk delete` was refused because its range was empty. Its delayed first attempt then deleted a chunk that was published afterwards.

**Cause.** Only an accepted request had a receipt.

**Fix.** Each request of a call has a receipt, a refusal included. Its key is the call ID with the contents, or without one the idempotency key with the contents. A refusal stored under the idempotency key alone would have blocked the corrected request.

**Cost.** A caller without call IDs cannot repeat an identical refused request under the same key, because that is what a late attempt looks like. The error says so.

**Tests.** `TestRefusedChangeStaysRefused`, `TestReceiptsOfOneOwnerDisplaceNoOthers`.
