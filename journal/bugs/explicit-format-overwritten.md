# A chunk overwrote a dataset's explicit format

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** after one opaque first chunk, a dataset created as `jsonl` accepted an HTML page. `dataset create --format` of an existing dataset exited 0 and set nothing.
- **Cause:** any dataset without visible bytes took the format of its next chunk, and a repeated creation did not compare formats.
- **Fix:** a dataset records that its format is explicit. A creation with another format is refused. At the upgrade, only the formats of empty datasets count as explicit.
- **Tests:** `TestFirstChunkKeepsAnExplicitFormat`, `TestCreationWithAnotherFormatIsRefused`.
