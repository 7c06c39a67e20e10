# An empty `--operator` made each worker its own operator

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** `token create --role worker --operator "$UNSET"` succeeded, so the workers of one party could hold a whole floor.
- **Cause:** Only the commands that call a cluster checked for empty values.
- **Fix:** The root command checks for every command. `--cors-origin` and `--join` are exempt: their empty values are meaningful or harmless.
- **Cost:** A node with an empty value in its flags or settings file no longer starts.
- **Test:** `TestFlagValuesWithoutEffectAreRefused`.
