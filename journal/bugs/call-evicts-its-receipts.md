# A large call evicted its own receipts

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** after a call with 250,000 refusals, a late attempt applied its first requests.
- **Cause:** one limit in bytes covered the receipts and their texts.
- **Fix:** receipts are limited by count, above that of one call. Beyond the limit on texts, the oldest refusals lose only their text.
- **Cost:** up to 64 MiB for one name, instead of 32 MiB.
- **Tests:** `TestLargestCallKeepsAllItsRefusals`, `TestReceiptsOfOneOwnerDisplaceNoOthers`.
