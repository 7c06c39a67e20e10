# An abandoned administrative call undid the next one

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A command that had ended `unavailable` could arrive after the next command, and reverse it.

**Cause.** A call ID identifies the attempts of one call, and does not order two calls.

**Fix.** The client reads the ID of the last administrative receipt, and `Apply` refuses the call if another has followed. A client that is still waiting reads it again and repeats the call; one that has given up does not. This covers every administrative call; a restore has its own check. A publication is no administrative call, so the deletion of a dataset also names the last change, and is refused if the dataset has a later one.

At first the client repeated a call without limit. It now stops after 128 refusals. A revocation is then sent without the condition, so that an administrator cannot prevent its own.

**Cost.** One more read for each such call, and a repetition for each concurrent one. Callers of the API must pass `previous_call` themselves.

**Tests.** `TestAbandonedCallUndoesNoLaterCall`, `TestAbandonedDatasetDeletionKeepsALaterChange`, `TestEachAdministrativeCallNamesThePreviousOne`, `TestConstantContentionFailsACallButNoRevocation`, `TestConcurrentAdministrativeCallsSucceed`, `TestAdministrativeCallStartsAgainAfterAConcurrentOne`.
