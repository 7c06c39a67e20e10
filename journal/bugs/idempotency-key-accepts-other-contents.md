# An idempotency key accepted other contents

- **Found by:** four independent testers (models).
- **Symptom:** another manifest under a used key overwrote a correction. Another URL or format was confirmed, and not applied.
- **Cause:** an import's changes have the keys `KEY/START`, and nothing bound `KEY`. A receipt hashed neither URLs nor formats.
- **Fix:** each change of an import carries the key and a hash of the whole manifest, which get a receipt too. Receipts include formats, and the URLs of objects that are not uploads. A released client sends no manifest hash, so only its single changes are bound.
- **Tests:** `TestIdempotencyKeyIsBoundToAllItsContents`, `TestImportBindsItsKeyToAllChunks`, `TestIdempotencyKeyNeverHidesAFailureOrOtherContents`.
