# The JSON API ignored unknown fields

**Found by** an independent tester (a model) of the clients.

**Symptom.** A misplaced `dryRun` really deleted its range, a misspelled `expectedVersions` disabled the guard, and `from` instead of `start` deleted from key 0.

**Cause.** Connect's default JSON codec discards unknown fields and enum names, before `CheckKnownFields` can see them.

**Fix.** `SchedulerService` has a strict JSON codec.

**Cost.** A caller that sent superfluous fields must remove them.

**Test.** `TestUnknownJSONFieldsAndValuesAreRefused`.
