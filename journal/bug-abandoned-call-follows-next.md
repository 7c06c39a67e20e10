# An abandoned administrative call undid the next one

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A command that had ended `unavailable` could arrive after the next command, and reverse it.

**Cause.** A call ID identifies the attempts of one call, and does not order two calls.

**Fix.** The client reads the ID of the last administrative receipt, and `Apply` refuses the call if another has followed. A client that is still waiting reads it again and repeats the call; one that has given up does not. This covers settings, dataset updates, drains and `mark-dead`. A late creation, revocation, transfer or collection can still take effect once.

**Cost.** One more read for each such call, and a repetition for each concurrent one. Callers of the API must pass `previous_call` themselves.

**Tests.** `TestAbandonedCallUndoesNoLaterCall`, `TestConcurrentAdministrativeCallsSucceed`, `TestAdministrativeCallStartsAgainAfterAConcurrentOne`.
