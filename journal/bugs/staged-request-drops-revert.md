# A request above 256 KiB lost its `revert_change`

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** a large revert was refused as empty. One with additions, which is invalid, was treated as a plain change.
- **Cause:** the last entry of a staged request copied a list of fields.
- **Fix:** it copies every field but the staged ones.
- **Cost:** none.
- **Tests:** `TestStagedRequestKeepsItsRevert`.
